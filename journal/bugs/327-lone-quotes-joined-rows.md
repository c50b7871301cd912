# 327. Two lone quotes joined the rows between them

- **Found by** a developer of clients, a model.
- **Shown:** a `.tsv` with ditto marks in two rows loaded them as one, without a notice. So did `"Weird` in one row and
  `12"` in a later one.
- **Cause:** such a file is valid CSV, and the reader never asked whether it is also a table without quotes.
- **Fix:** a file whose format is not stated is refused if both readings fit (src/load/csv/stray_quotes.cpp). One record that
  only fits as CSV, a doubled quote or a quoted header settles it. `FORMAT csv` reads as PostgreSQL does.
- **Choice:** `1,"5 Oak St` before `Reno, NV"` fits both, but is an ordinary address. Two lines with commas are therefore
  doubted only for ditto marks, or if a column has a number in both. In one column, only ditto marks are.
- **Test:** `test_stray_quotes_join_no_rows` and the next two in tests/integration/loads/test_load_exactly.py.
- **Cost:** one more pass over a file, up to the first sign of quoting. A load of 500 MB without quotes took 4.4 to
  4.9 s, and 5.0 to 5.5 s before, on a busy machine: the noise hides it.
