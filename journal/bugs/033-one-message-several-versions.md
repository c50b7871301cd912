# 33. The queries of one message read several versions

- **Found by** the testers of clients and of recorded requests, models.
- **Shown:** two counts in one `varve sql -c` gave 1 and 30.
- **Cause:** outside `BEGIN`, only a write opened the transaction.
- **Fix:** so does a read that is not the last statement before the Sync.
- **Test:** `test_the_queries_before_a_sync_read_one_version` in tests/integration/sessions/test_one_snapshot.py.
- **Cost:** a write after a query in the same message no longer catches up, and may get `40001`.
