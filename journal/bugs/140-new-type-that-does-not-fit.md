# 140. A new table got a type that its own files did not fit

- **Found by** the tester of files, a model.
- **Shown:** `22P02` for zoned nanoseconds, for `REAL` beside a large `BIGINT`, and for the year 9999 long after
  nanoseconds.
- **Cause:** types were united without a look at the values.
- **Fix:** a column whose type was united, or has nanoseconds, is tried on all its values. If one does not fit, it
  becomes `DOUBLE`, `DECIMAL(38,9)` or text, with a notice.
- **Cost:** one more read of such a column.
- **Test:** `test_a_new_column_holds_*` in tests/integration/loads/test_load_exactly.py.
