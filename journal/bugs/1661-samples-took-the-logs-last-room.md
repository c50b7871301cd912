# 1661. Samples took the log's last room

- **Found** by a reader, a model, before the pool was released.
- **Cause:** at a quota, writers stand back because they get no file IDs (288). Samples need none, so they went into the 1 MB
  that is kept for `DROP` and collection.
- **Fix:** none is stored while the log says that the store is full.
- **Not chosen:** looking for `meta/reserve`, which can be missing for 10 minutes in a store with room.
- **Not tried:** workers do not follow the log, so their notes of hot files can still take some of that room.
- **Test:** `test_samples_leave_a_full_stores_last_room_to_the_log`.
