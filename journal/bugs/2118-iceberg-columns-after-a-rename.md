# 2118. An Iceberg load swapped columns, or made them NULL, after a rename

- **Found by** the tester of outside formats, a model. A table with files from before and after a rename loaded with
  swapped values or NULLs, or not at all.
- **Cause:** files whose projections had the same SQL shared one scan. DuckDB matches each file of a scan to the first
  by name, and casts it to that one's types. Equality deletes grouped their files in the same way.
- **Fix:** a scan is given the struct of the stored names and types, and only files with just that struct share it.
- **Cost:** one more scan for each stored schema.
- **Test:** `test_random_histories_with_renames_give_pyiceberg_s_rows` in tests/iceberg/test_iceberg_format.py.
