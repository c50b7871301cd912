# 3561. An extreme of rows loses its padding under `FILTER` (open)

- **Found by** the tester of the last fixes, a model, while trying that of bug 3443. 0.3.0 is right.
- **Shown:** `max(ARRAY[ROW(code, doc)]) FILTER (WHERE ...)` drops a `char(n)`'s spaces if `doc` is a `jsonb` or an interval.
  Without `FILTER`, or with an integer, it keeps them.
- **Cause,** from the code: `PicksByForm` asks for exactly two inputs, and the filter probably counts as a third.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/access/test_neighbours_of_late_fixes.py.
