# 229. A `request_id` outlived a commit whose writes were all rolled back

- **Found by** a tester, a model, as a lead.
- **Shown:** After `SAVEPOINT s; INSERT ...; ROLLBACK TO s; COMMIT`, the session's next write took the ID.
- **Cause:** `ROLLBACK TO` forgot that the transaction had written, so it ended like one that only read.
- **Fix:** If that ID is still set at the commit, it is recorded, with no statements. Another may be set before.
- **Test:** `test_a_commit_uses_up_the_id_of_writes_that_were_rolled_back` in tests/integration/sessions/test_request_ids.py.
