# 135. `COPY` read some lines unlike PostgreSQL

- **Found by** the tester of files, a model.
- **Shown:** spaces beside quotes were dropped, `a"b"c` kept its quotes, a zero byte was stored, and a bare CR made two
  rows.
- **Cause:** CSV's grammar was DuckDB's, and any CR ended a line.
- **Fix:** under `FORMAT csv` the reader of bug 120 has PostgreSQL's quotes, and gives `22021` for bad text. In the text
  format all lines end alike. U+FEFF stays where it can start a text value.
- **Choice:** for PostgreSQL, two lines with `5" nail` are one row. No program writes a quote in the middle of a field
  that closes on a later line, so that is refused.
- **Test:** `test_copy_reads_lines_as_postgresql_does` in tests/integration/loads/test_load_exactly.py.
