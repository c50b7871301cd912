# 407. On a slow store, a replica that was paused through a restore spoiled the restored log

- **Found by** the tester of the operator's tools, a model. It is the rest of bugs 344 and 382.
- **Shown:** each answer took 3.2 s. The proposer was paused within the last check before a seal's PUT, and a backup was
  restored into its location. On waking it wrote the seal, and no replica started there again.
- **Cause:** a check that was too old twice in a row counted as passed, so that a slow store is still written to. A pause
  in the second looked the same.
- **Fix:** the replica counts its pauses, by ticks that are over 1 s apart. If one falls into the checks before a write,
  that call fails, and is made again after new checks.
- **Cost:** a write waits 200 ms more if the replica's loop stalls for 1 s during those checks.
- **Test:** `test_it_writes_nothing_when_it_wakes_within_the_last_check_of_a_slow_store` in
  tests/integration/failures/test_overlooked_replica.py.
