# 2140. A partition named `null` was lost in DuckDB

- **Found by** the tester of outside formats, a model. DuckDB read the folder as NULL.
- **Cause:** only the spelling in capitals was escaped.
- **Fix:** any spelling is, and so is the ending `._COPYING_`, which Spark passes over. Spaces in a column's name stay,
  since DuckDB does not unescape names.
- **Test:** `test_duckdb_reads_each_text_from_its_folder` in tests/integration/loads/test_exports_for_others.py.
