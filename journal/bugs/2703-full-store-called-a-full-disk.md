# 2703. A full store was called a full disk

- **Found by** the tester of clients' records, a model.
- **Shown:** `INSERT` told the user to give a node's disk room.
- **Cause:** the loader reworded every `53100`.
- **Fix:** it leaves the store's alone.
- **Test:** `test_only_what_frees_room_or_guards_access_is_written_to_a_full_store` in
  tests/integration/store/test_full_store.py.
