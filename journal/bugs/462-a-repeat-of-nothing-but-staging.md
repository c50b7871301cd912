# 462. The repeat of a request that only stages rows refills nothing

- **Found by** a tester of the last fixes, a model. It is a rest of bug 390.
- **Shown:** a job of `TRUNCATE`, a staging request and a move was cut off after staging, and run again in its session.
  The move committed no rows. 6ad3da6 does the same.
- **Cause:** such a request is nothing but its temporary changes, so making them again would commit it twice.
  docs/settings.md says so.
- **Open:** the promise of exactly once and the job's intent conflict here. No change was tried.
- **Test:** `test_a_repeat_of_nothing_but_staging_refills_its_emptied_table` in tests/integration/sessions/test_request_ids.py,
  which is expected to fail.
