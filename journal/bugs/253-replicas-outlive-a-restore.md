# 253. Replicas that all outlived a restore went on serving, and spoiled it

- **Found by** the tester of the operator's tools, a model. It is the rest of bugs 169, 172 and 197.
- **Shown:** reads gave discarded rows, an acknowledged `INSERT` was lost, the sweep deleted a restored file, and a slot
  of the old history kept the restored store from starting.
- **Cause:** a replica checked its witness and its history only when it met a new process. The tests restarted two.
- **Fix:** `StoreCalls::RequireSameStore` makes both checks with each look for a take-over, on both sides of a slot's
  creation, and before a manifest or marker. Deletions and repeated calls make them by themselves.
- **Not chosen:** the witness alone, which a copy of a running store has too. The last slot alone, which can be large,
  and whose loss would end the replicas that still have it. The seal alone, which a late PUT can put into the new store.
- **What remains:** a request that is under way when the store changes, or within 5 s of a check (bug 344), can still land.
  No commit is acknowledged on it. A store offers no condition on another key that would fence it.
- **Cost:** each slot waits for one more round trip, and takes four more GETs. An idle replica makes two more a second.
  Replicas now end when their store is emptied.
- **A side effect** became [bug 331](331-late-replica-ends-its-successor.md).
- **Test:** `test_replicas_that_all_outlive_a_restore_stop_and_leave_it_alone` in tests/integration/store/test_one_store.py.
  `ACanceledCommitThatMayStillLandIsUnknown` waited for a PUT to a store that was down, so now only its PUTs fail.
