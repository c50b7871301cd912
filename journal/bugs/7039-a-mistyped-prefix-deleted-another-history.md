# 7039. A coordinator with a mistyped prefix deleted another database's query history

- **Found by** the tester of the operator's tools, a model.
- **Shown:** it refused all clients, but swept the other store by its own flag 10 s later. After a restore, an old
  coordinator also saved into the new database.
- **Cause:** the sweep had no check, and saves, samples and notes asked only whether the store had some database's name.
- **Fix:** `store::Guarded` checks before each write and deletion. A coordinator passes once it has had a lease and
  while the store has the name that it found then. A worker passes once a replica has vouched for it. The history,
  samples, notes, late checksums and the notes of failed exports go through it.
- **Rejected:** a pin before each write. It would lose the last statements when all nodes are stopped at once.
- **Cost:** one GET for each such write, which most had before.
- **Test:** `test_a_coordinator_with_a_mistyped_prefix_leaves_that_store_alone` and
  `test_a_coordinator_saves_nothing_into_a_store_that_has_got_another_database` in
  tests/integration/store/test_query_history_under_faults.py.
