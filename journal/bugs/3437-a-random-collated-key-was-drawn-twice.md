# A random `jsonb` or collated key was drawn twice

- **Found by** the tester of the fixes to the dialect, a model. 0.3.0 has it too.
- **Shown:** `GROUP BY to_jsonb((random() * 50)::int)` showed equal keys in several groups.
- **Cause:** such a key is compared through one copy of its expression, and shown through another.
- **Fix:** a key that is volatile or has a subquery becomes a column, which both read
  (`zzz-keys-with-subqueries-show-their-value.patch`).
- **Test:** the last statements of tests/dialect/cases/equal_expressions.sql.
