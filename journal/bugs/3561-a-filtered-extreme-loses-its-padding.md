# 3561. An extreme of rows loses its padding under `FILTER`

- **Found by** the tester of the last fixes, a model, while trying that of bug 3443. 0.3.0 is right.
- **Shown:** `max(ARRAY[ROW(code, doc)]) FILTER (WHERE ...)` drops a `char(n)`'s spaces if `doc` is a `jsonb` or an interval.
  Without `FILTER`, or with an integer, it keeps them.
- **Cause:** the binder makes an `arg_max` of it, which counted as a choice only if its key was a bare comparison form. `FILTER`
  puts a `CASE` around that key. Any other `arg_max` took its rows as text, in silence.
- **Wrong guess:** that the filter counted as a third input.
- **Fix:** an `arg_min` or `arg_max` of arrays, rows or collated text keeps the padding, whatever its key looks like. That also
  mends `max(code COLLATE "C")`, which lost it too.
- **Test:** tests/dialect/cases/compared_by_form.sql, and tests/integration/access/test_neighbours_of_late_fixes.py.
