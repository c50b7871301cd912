# 2700. Statements that freed nothing used up the room for `DROP`

- **Found by** the tester of clients' records, a model.
- **Shown:** in a full store whose log could not be cut, 845 `DELETE`s of no row did, and so did 6,309 reads `AT` the
  present time.
- **Cause:** any rewrite counted as freeing room, and a read logs a slot if its time is past the last one.
- **Fix:** a write that only rewrites no file or truncates no row gets `53100`. So does such a read, while the log only
  grows.
- **Limit:** changes of access, names and retention are still not counted, so thousands of them can do the same.
- **Test:** `test_only_what_frees_room_or_guards_access_is_written_to_a_full_store` and
  `test_an_idle_log_that_cannot_be_cut_leaves_its_room` in tests/integration/store/test_full_store.py.
