# 7061. `varve up` on a restored database sized its workers for the old number

- **Found by** the tester of the operator's tools, a model.
- **Shown:** a backup had four workers. `varve up --workers 1` on its restore left that one a quarter of the host. So did a shrink from four to one.
- **Cause:** the fix of bug 207 let a worker grow only back to the share with which it began.
- **Fix:** that exception is gone. A worker is restarted whenever its share is off by over a quarter, as the manual says.
- **Cost:** on default sizes, a shrink or another warehouse's suspension now restarts workers that were always small, one at a time and with their caches.
- **Test:** `test_a_worker_that_began_as_one_of_several_grows_when_it_is_alone` in tests/integration/limits/test_default_sizes.py.
