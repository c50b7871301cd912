# 3910. A warehouse gets no worker while another has every slot (open)

- **Found by** the tester of warehouses, a model, from a lead that came from reading the code.
- **Shown:** `main` was suspended, and `etl` took a host's two slots. A query on `main` got `57P03` after 60 s. With a slot left, it
  took 0.2 s. The autoscaler takes the last slots too. 0.3.0 has it too.
- **Cause,** by reading: `AssignWorkers` lets hosts keep all their claims before it deals out the other workers. So the order that
  gives every warehouse some workers holds only for slots that are free.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/cluster/test_competing_warehouses.py.
