# 462. The repeat of a request that only stages rows refills nothing

- **Found by** a tester of the last fixes, a model. It is a rest of bug 390.
- **Shown:** a job of `TRUNCATE`, a staging request and a move was cut off after staging, and run again in its session.
  The move committed no rows. 6ad3da6 does the same.
- **Cause:** such a request is nothing but its temporary changes, so making them again would commit it twice.
  docs/settings.md says so.
- **At first left open:** the promise of exactly once and the job's intent conflict here. No change was tried.
- **Closed** with its whole kind: [a repeat is never executed](../repeats.md), so it shows no rows and leaves no table.
- **Test:** `test_a_repeat_that_changes_a_temporary_table_is_told_of_the_commit_and_disconnected` in
  tests/integration/sessions/test_request_ids.py.
