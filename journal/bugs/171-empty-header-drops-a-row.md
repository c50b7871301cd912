# 171. With an empty header line, `COPY` dropped the first row

- **Found by** the tester of loads and answers, a model.
- **Shown:** `COPY t (id, s) FROM STDIN (FORMAT csv, HEADER)` of a blank line and two rows loaded one.
- **Cause:** Empty lines above a header are passed over, and a list of columns overrides the header's names, so the
  first row passed for it.
- **Fix:** With a list, a header below line 1 must name the table's columns. Otherwise either line may be the header,
  and the file is refused.
- **Test:** `test_no_row_is_taken_for_an_empty_header` in tests/integration/loads/test_load_exactly.py.
