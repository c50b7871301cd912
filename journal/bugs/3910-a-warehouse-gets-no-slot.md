# 3910. A warehouse gets no worker while another has every slot

- **Found by** the tester of warehouses, a model, from a lead that came from reading the code.
- **Shown:** `main` was suspended, and `etl` took a host's two slots. A query on `main` got `57P03` after 60 s. With a slot left, it
  took 0.2 s. The autoscaler takes the last slots too. 0.3.0 has it too.
- **Cause:** `AssignWorkers` lets hosts keep all their claims before it deals out the other workers. So the order that
  gives every warehouse some workers holds only for slots that are free.
- **Fix:** warehouses without any worker are dealt one first. If no host has room, the warehouse with the most workers gives up its last,
  but never its only one. The query now takes 0.4 s. A new warehouse gets a slot in the same way.
- **Not done:** equal shares. After the loss of a host, they would stop many healthy workers and lose their caches.
- **Cost:** the larger warehouse is a worker short until a slot is free. While that worker drains, its host runs one more than its slots.
- **Test:** tests/integration/cluster/test_competing_warehouses.py, and three in tests/unit/cluster/staffing_test.cpp.
