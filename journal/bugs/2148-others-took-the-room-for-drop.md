# 2148. Exports and the workers' notes took the room that is kept for DROP

- **Found** by the tester of the operator's tools and by the reader of the journal, both models.
- **Cause:** only table files and the pool of samples stood back while the store was full.
- **Fix:** `meta/room/full_store.h` says what goes on. Commits without files are refused unless they may free room or concern
  access or warehouses. Exports, late checksums and the autoscaler stand back. A worker does not follow the log, so it writes
  a note only while the reserve exists.
- **Test:** `test_only_what_frees_room_or_guards_access_is_written_to_a_full_store`, which fails on 0.3.0.
- **Cost:** while the database's store is full, an export gets `53100` even if its bucket has a quota of its own; `COPY ...
  TO STDOUT` goes on. A note costs one more listing.
- **What remains:** a backup does not stand back, since a full store is when one is most wanted. The manual says to put it
  under another quota.
