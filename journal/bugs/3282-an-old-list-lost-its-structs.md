# 3282. An old list lost its structs of one field

- **Found by** the tester of clients and outside tools, a model.
- **Shown:** in Spark's legacy layout, `[{x: 1}]` loaded as `[1]`.
- **Cause:** DuckDB took every repeated group of one field for a list's wrapper.
- **Fix:** the patch `parquet-with-structs-of-one-field` follows Parquet's rules for older lists.
- **Test:** `test_an_old_list_keeps_its_structs_of_one_field` in tests/integration/loads/test_files_of_other_writers.py.
