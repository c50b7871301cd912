# 2705. Busy writers took the room that was kept for `DROP`

- **Found by** the tester of clients' records, a model.
- **Shown:** eight clients retried their inserts at a quota, and `DROP` then got `40003` in three runs of six.
- **Cause:** the log can tell writers to stand back only some slots after the reserve is deleted.
- **Fix:** sixteen objects of 32 KB follow it, one for each further 2 s without a slot. So writers can take only a little at
  a time.
- **Not taken:** telling coordinators before the release would not stop the uploads that they are already retrying.
- **Cost:** each database keeps 0.5 MB more. Writers still race the log for each small object, so this bounds the loss and
  proves nothing.
- **Test:** `test_the_log_has_room_though_writers_take_that_of_the_reserve` in tests/integration/store/test_full_store.py.
