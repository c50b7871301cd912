# 3911. Statements wait for a warehouse that was dropped (open)

- **Found by** the tester of warehouses, a model.
- **Shown:** a transaction that began before `DROP WAREHOUSE` got `57P03` after 60 s, in place of `42704`. 0.3.0 waits too. Of five equal
  queries outside `BEGIN`, the four that waited for the first one's result got `57P03` after 60 to 121 s. Five different ones ended at once.
- **Cause,** by reading: the drop ends only statements that have reached the queue, and later scans look the warehouse up in their snapshot.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/cluster/test_competing_warehouses.py.
