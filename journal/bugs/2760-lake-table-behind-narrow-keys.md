# 2760. A lake table's files loaded if the keys could not list its log

- **Found by** the fixer of bug 510, a model.
- **Shown:** with keys for only a partition or `data/`, `COPY` took the files, deleted rows and all.
- **Cause:** a refused listing above the allowed folder counted as "no table".
- **Fix:** there a Parquet file is refused if only partitions lie between it and that folder or its `data/`, and one with a name of
  Hudi's or Iceberg's own form at any depth.
- **What failed:** asking also for a UUID in the name. A file that a table adopted keeps its name, so the first fixer held that no
  fix exists. But it keeps its place too, which is enough to refuse it.
- **Not taken:** refusing whenever a folder above cannot be listed would stop all keys that are limited to a prefix.
- **Cost:** keys for just one partition of plain Parquet, or a folder `data/`, are refused too, until they may list the folder above.
- **Test:** `test_keys_that_cannot_see_a_log_go_by_the_files_paths` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
