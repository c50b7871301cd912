# 344. A replica that was paused through a restore spoiled the restored log

- **Found by** the tester who recorded clients' requests, a model. It is the rest of bug 253.
- **Shown:** the proposer was paused within a commit, and a backup was restored into its location. On waking it wrote a
  seal of the old history and ended. At the next start the new database seemed to have lost a slot.
- **Cause:** the answers to its checks of the store had waited in the socket, and it took them as fresh. The store's client
  does not count a pause against its 30 s of retries either.
- **Fix:** a check counts for 5 s from when it was asked. The store's client asks a `WriteGuard` before each attempt at any
  write or deletion, and that runs older checks again.
- **What failed:** guarding the witness too. A store that ignores conditions was then at times refused for a lost slot.
- **Not chosen:** making strays harmless. A stray slot would have to be deleted, and no rule may delete a slot on a guess.
- **What remains:** a request that has already been sent, or a restore within those 5 s.
- **Cost:** none while the checks of each second succeed.
- **Test:** `test_it_writes_nothing_when_it_wakes_within_a_commit` in tests/integration/failures/test_overlooked_replica.py.
