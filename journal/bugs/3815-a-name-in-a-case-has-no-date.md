# 3815. A reader's schema stood in for one that a `CASE` names

- **Found by** the tester of the fixes to access, a model. 0.3.0 has it too.
- **Shown:** as bug 3513, for a name in a branch of `CASE`, in `unnest(ARRAY[...])`, or with an escape in `E'...'`.
- **Cause:** only a constant operand counted, and only if the text had it letter for letter.
- **Fix:** each branch of `CASE` and `coalesce` counts, and escapes are read.
- **Not covered:** a name that comes from rows, as from `unnest` or a table, is computed, and so means whatever has it.
  In a repeat, a reader's own schema opened all rows by `unnest(ARRAY['hr'])`. So it does in 0.3.0 and in PostgreSQL. 0.3.0 promises only that
  policies work as in PostgreSQL, so this is no known issue.
- **Test:** `test_no_namesake_stands_in_however_a_name_is_written` in tests/integration/access/test_named_objects.py.
