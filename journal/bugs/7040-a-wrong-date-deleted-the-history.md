# 7040. One coordinator with a wrong date deleted the whole query history

- **Found by** the tester who kept the record under faults, a model.
- **Shown:** a coordinator ran for 15 s with its date 31 days ahead, and all statements were gone. A short
  `--query-history` on one coordinator did the same.
- **Cause:** the sweep compared the hour in a segment's key with the node's own clock and flag.
- **Fix:** [the index](../query-history-index.md) dates each segment by the log's clock, and keeps the retention under
  which it was saved. The week after which chosen derived files are given up still goes by one node's date. Those files
  can be built again.
- **Cost:** a lower flag no longer shortens what is stored, and time does not count while the cluster is down.
- **Test:** `AgesGoByTheLogsClockAndByTheLongerRetention` in tests/unit/coordinator/query_archive_test.cpp, and
  `test_one_coordinators_short_flag_expires_only_its_own_statements` in
  tests/integration/store/test_query_history_under_faults.py.
