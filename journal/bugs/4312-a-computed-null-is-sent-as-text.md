# 4312. A computed NULL is sent as `text` (open)

- **Found by** the tester of the last fixes, a model.
- **Shown:** `n + NULL` of a `numeric`, and `a[NULL]` of an `integer[]`, arrive as `text`. So does the bare NULL of a view that 0.3.0
  made, which the catalogs list as `integer`. The values are NULL, as they should be.
- **Cause,** by reading: DuckDB binds such a call as a bare NULL, which the fix of 4023 sends as `text` in place of `integer`.
- **Fix:** none was tried. That of 4023 stays, since it ended changed values.
- **Test:** two cases of `test_as_in_postgres` in tests/dialect/test_sent_types.py, expected to fail. None has the old view.
