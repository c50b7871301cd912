# 2020. An exact repeat with `ROLLBACK TO` was called another request

- **Found by** the tester of clients and the tester with the recorder, both models.
- **Shown:** the repeat got `22023` at a query that the first try had later taken back, or at its commit if the first
  try had passed over a failed write.
- **Cause:** `ROLLBACK TO` put the milestones back with the writes. And a skipped write never failed, so the repeat kept
  a write that the first try had not.
- **Fix:** `TryRecord` outlasts `ROLLBACK TO`. A query's milestone is then marked as undone, and stops only a repeat
  that has a savepoint. A write, or its description, that failed is recorded with its SQLSTATE and fails alike, so the
  client goes the same way and the whole digest is compared. The digest and the stored fields are unchanged.
- **Rejected:** `25V01` at the failed write, which would have left later rows uncompared.
- **Limit:** a commit records 10,000 failures, of about 18 bytes each. Commits of 0.3.0 have no such record.
- **Test:** `test_a_write_that_failed_under_a_savepoint_fails_alike_in_the_repeat` and the next three, in
  tests/integration/sessions/test_request_ids.py.
