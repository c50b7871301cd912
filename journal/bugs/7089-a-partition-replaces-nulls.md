# An Iceberg load replaced an adopted file's NULLs by its partition's value

- **Found by** the tester of connectors, a model.
- **Shown:** a file with `west`, NULL and `west` was adopted into the partition `west`, and loaded as `west` three times.
- **Cause:** `StoredFile::Project` took the manifest's constant wherever a column's ID came from the name mapping.
- **Fix:** the load reads the column too, and gets `22P04` with both values at the first row that differs. The keys of equality deletes go through the same function.
- **Not changed:** a column with an ID of its own is read from the file, as the format says.
- **Cost:** one more column is read and compared. That was not timed.
- **Test:** `test_a_column_must_agree_with_its_partition` in tests/iceberg/test_adopted_files.py.
