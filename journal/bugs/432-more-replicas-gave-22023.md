# 432. Growing the replica set gave clients 22023

- **Found by** the tester of the operator's tools, a model.
- **Shown:** between the manual's steps from three replicas to five, a coordinator that awaited its restart gave `22023`
  for a valid repeat. A retry loop takes that code as final.
- **Cause:** the follower's complaint about its flags was meant for the operator, but every later statement gets it.
- **Fix:** it has `57P03`, as has the one about two addresses of one replica.
- **Test:** `test_a_coordinator_with_the_old_number_of_replicas_sends_its_clients_elsewhere` in
  tests/integration/store/test_take_over.py.
