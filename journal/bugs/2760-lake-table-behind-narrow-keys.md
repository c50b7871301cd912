# 2760. A lake table's files loaded if the keys could not list its log

- **Found by** the fixer of bug 510, a model.
- **Shown:** with keys for only a partition or `data/`, `COPY` took the files, deleted rows and all.
- **Cause:** a refused listing above the allowed folder counted as "no table".
- **Fix:** in part. There the files' names decide. One with a UUID is refused if only partitions lie between it and that
  folder or its `data/`, and one with a form of Hudi's or Iceberg's own at any depth.
- **Not taken:** refusing whenever a folder above cannot be listed would stop all keys that are limited to a prefix.
- **Cost:** keys for a single partition of Spark's plain output are refused too, until they may list the folder above.
- **Still open:** a file that a table adopted keeps its name and bytes, so keys that cannot see the log cannot tell. No fix
  exists.
- **Test:** `test_keys_that_cannot_see_a_log_go_by_the_files_names` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
