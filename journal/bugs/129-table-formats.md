# 129. `COPY` loaded a Delta or Hudi table with its deleted rows

- **Found by** the tester of files, a model.
- **Shown:** `table/*.parquet` gave `1, 1, 2, 2, 3` for a table that holds `1, 2`.
- **Cause:** the refusal was asked only about keys that matched the pattern, and the log's do not.
- **Fix:** one rule (`table_formats.cpp`): a file is refused if a folder above it has such a log. `COPY` notes the logs
  that its listing passes, and asks for those above the pattern, as far up as `--copy-from` allows. `varve load` looks
  above each file. Iceberg's `metadata/` beside `data/` counts too.
- **Cost:** two or three small listings, side by side, for each folder between the allowed one and the pattern.
- **Test:** `test_copy_refuses_the_files_of_a_table_format` and `test_varve_load_refuses_the_files_of_a_table_format` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
