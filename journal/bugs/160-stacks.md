# 160. Threads' stacks took gigabytes of addresses

- **Found by** the tester of suspected bugs, a model.
- **Shown:** 6.4 to 7.3 GB at a flag of 1 GB, for 24 loads at once.
- **Cause:** every thread reserved the 8 MB that only the planner needs.
- **Fix:** threads that fetch or upload reserve 512 KB. The same loads took 2.1 GB.
- **Test:** `test_threads_that_fetch_reserve_little_stack` in tests/integration/limits/test_threads.py.
- **Unchanged:** each running statement reserves 8 MB.
