# 7044. A deleted statement stayed in the coordinator's folder

- **Found by** the tester who followed the manual for a week, a model.
- **Shown:** an erased address was still in `data/queries.old`, and in `sys.queries`.
- **Cause:** the `DELETE` reached only the store.
- **Fix:** it first sends the statements' IDs to each coordinator, which forgets them and rewrites its two files. A
  coordinator that is stopped meanwhile keeps its files, and the manual now names them.
- **Cost:** each deletion that finds something reads up to 20,000 records on each coordinator.
- **Test:** `test_a_deletion_reaches_sys_queries_and_the_coordinators_folders` in
  tests/integration/sessions/test_query_history.py.
