# 3912. One user's long queries shut out everybody else's (open)

- **Found by** the tester of warehouses, a model.
- **Shown:** one user had 4 long queries running and 64 waiting. Another user's only query got `53000`, where the manual refuses the user
  with the most first. With 20 waiting, hers ended only after all of them, in 35 s. 0.3.0 refuses it too.
- **Cause,** by reading: `AdmissionQueue::Enqueue` refuses the newest long query, and `StartLong` goes by time and size. Neither counts by user.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/cluster/test_competing_warehouses.py.
