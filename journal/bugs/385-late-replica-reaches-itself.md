# 385. A late replica that reached itself still ended its successor

- **Found by** the tester of the store's fixes, a model. It is the rest of bug 331.
- **Shown:** its host resolved the replica's name to itself, as a pod does.
- **Cause:** its own probe counted as proof that the address was its own.
- **Fix:** only another node's does.
- **Left:** such a process goes on running, out of everyone's reach, until it is stopped.
- **Test:** `test_reaching_itself_does_not_show_that_the_address_is_its_own` in
  tests/integration/failures/test_replaced_replica.py.
