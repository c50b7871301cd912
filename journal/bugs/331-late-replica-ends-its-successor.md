# 331. A replica that woke late ended its successor

- **Found by** an independent tester of the store, a model. It came with the fix of bug 253.
- **Shown:** a replica hung just after its start, and another was started under its address. When the first woke, the
  second ended with "the store no longer has this replica's" witness.
- **Cause:** each process deleted the other witnesses of its index, taking them for its predecessors'.
- **Fix:** it lists them first, and deletes them only once a probe has reached it, which shows that the address was its
  own after the listing. It probes that address itself too, and ends if another process answers: two that speak for one
  replica would make the others begin their proofs anew with each heartbeat. It deletes none past a take-over's notice.
- **Not chosen:** listing at the very start, since a process can hang before that too. Its own probe alone, since a host
  behind NAT may not reach its public address.
- **Cost:** one more listing and one call at a start.
- **Test:** tests/integration/failures/test_replaced_replica.py.
