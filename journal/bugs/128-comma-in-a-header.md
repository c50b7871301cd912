# 128. A comma in the header of a semicolon file split its rows at commas

- **Found by** the tester of files, a model.
- **Shown:** `Artikel;Preis, EUR` gave `Apfel;1` and 50.
- **Cause:** DuckDB's sniffer saw the header alone, and took the comma in a tie.
- **Fix:** each delimiter that splits the header is a candidate. The table's columns decide, then the first 10,000 rows,
  then the ending, `--decimal-comma` or `FORMAT csv`. A tie is refused with both delimiters named. Names now also match
  in the case of letters beyond ASCII.
- **Test:** `test_the_table_or_the_rows_settle_the_delimiter` and `test_a_delimiter_that_nothing_settles_is_named` in
  tests/integration/loads/test_load_exactly.py.
