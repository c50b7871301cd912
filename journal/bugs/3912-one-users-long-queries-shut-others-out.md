# 3912. One user's long queries shut out everybody else's

- **Found by** the tester of warehouses, a model.
- **Shown:** one user had 4 long queries running and 64 waiting. Another user's only query got `53000`, where the manual refuses the user
  with the most first. With 20 waiting, hers ended only after all of them, in 35 s. 0.3.0 refuses it too.
- **Cause:** `AdmissionQueue::Enqueue` refuses the newest long query, and `StartLong` goes by time and size. Neither counts by user.
- **Fix:** all three lanes choose by one rule, `TakeNext`: writes went by arrival alone, too. `Shed` cuts the long queue as it does the others,
  from the user with the most waiting. Her query now ends in 6 to 7 s, behind 20 or 64.
- **Cost:** a long query that already waits can get `53000`, in favour of a user who has fewer.
- **Test:** tests/integration/cluster/test_competing_warehouses.py, and two in tests/unit/coordinator/admission_test.cpp.
