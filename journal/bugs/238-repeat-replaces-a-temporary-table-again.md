# 238. A repeat in the same session replaced a temporary table again

- **Found by** the tester of transactions and the past, a model.
- **Shown:** a mark that `CREATE OR REPLACE TEMP TABLE` advances moved twice, so a job skipped 10 rows of 30.
- **Cause:** a repeat may replace a temporary table, since a new session lacks the first try's. It did not know when the
  first try had been its own.
- **Fix:** a session with temporary tables remembers a hash of each request that it may have committed. The repeat of
  one drops no table, and sends a notice.
- **Test:** `test_a_repeat_in_the_same_session_replaces_no_temporary_table_again` in
  tests/integration/sessions/test_request_ids.py.
- **Rejected:** looking at the table's last change, which later requests overwrite.
- **Cost:** 8 bytes for each such request, until the session ends.
