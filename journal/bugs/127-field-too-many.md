# 127. A CSV row with a field too many was loaded shifted

- **Found by** the tester of files, a model.
- **Shown:** `2,Wei,1,250,4,` under five names gave the amount 1 and the quantity 250.
- **Cause:** DuckDB drops spare fields that are NULL, also in strict mode.
- **Fix:** the reader of bug 120 counts fields. A spare delimiter is allowed only if the header has one, and then every
  row must be like the first.
- **Cost:** a file whose rows end in a delimiter and whose header does not is now refused, with that cause: it looks
  just like shifted rows.
- **Test:** `test_a_row_with_other_fields_is_refused` in tests/integration/loads/test_load_exactly.py.
