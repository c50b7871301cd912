# 382. libcurl repeated a write past the guard

- **Found by** a tester of the latest fixes, a model. It is the rest of bug 344.
- **Shown:** the proposer was paused while the store closed the connection of its PUT, and a backup was restored into its
  location. On waking it sent the PUT again. At the next start the new database seemed to have lost a slot.
- **Cause:** the `WriteGuard` was asked once for each attempt, but libcurl repeats a request by itself when a kept
  connection closes. Redirects and the repeat with a digest passed it too.
- **Fix:** the guard is also asked each time that libcurl has a connection and is about to send a write.
- **Cost:** none while the checks of each second succeed. Otherwise a write may run them once more.
- **Test:** the `closed` cases of `test_it_writes_nothing_when_it_wakes_within_a_commit` in
  tests/integration/failures/test_overlooked_replica.py.
