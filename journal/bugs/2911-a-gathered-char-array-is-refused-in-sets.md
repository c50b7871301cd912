# 2911. A stored `array_agg` of `char(n)` is refused in set operations (open)

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `TABLE g EXCEPT TABLE g` gets `0A000`, as do `list_sort` and a table made from its elements. 0.3.0
  answered.
- **Cause:** since the fix of bug 2562 the column is a `bpchar[]`, as in PostgreSQL, so later values may have any
  padding. Set operations would tell those apart.
- **Fix:** only for `min` and `max`. Keeping the length was weighed and dropped, since it would pad later values in
  silence. Set operations on trimmed copies were not tried.
- **Test:** an expected failure in tests/dialect/cases/typed_arrays.sql.
