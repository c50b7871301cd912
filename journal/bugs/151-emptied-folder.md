# 151. After a node's folder was emptied, spills failed until a restart

- **Found by** the testers of overload and of operations, a model.
- **Shown:** `58030` for every large shuffle or sort.
- **Cause:** scratch folders were made once.
- **Fix:** shuffles and DuckDB make a file's folder with the file, and a pool drops an idle folder that is gone.
- **Test:** `test_statements_that_need_the_disk_work_after_the_folders_were_emptied` in
  tests/integration/cluster/test_node_folders.py.
- **Not covered:** a statement whose spilled rows are deleted on the coordinator while it runs still fails.
