# 2155. A suspended warehouse could not read while the store took no writes

- **Found** by the tester of the operator's tools, a model: a query got `57P03` after 60 s.
- **Cause:** only a commit woke a warehouse.
- **Fix:** if the log has not resumed it within 2 s, the coordinator names the warehouse and its revision in the directory.
  Every roster then shows it at its size, until the revision changes or it idles again. The commit is tried again meanwhile.
- **Test:** `test_a_suspended_warehouse_resumes_without_the_log` in
  tests/integration/store/test_reads_beside_a_troubled_store.py.
- **Cost:** a member has one more field.
