# 3911. Statements wait for a warehouse that was dropped

- **Found by** the tester of warehouses, a model.
- **Shown:** a transaction that began before `DROP WAREHOUSE` got `57P03` after 60 s, in place of `42704`. 0.3.0 waits too. Of five equal
  queries outside `BEGIN`, the four that waited for the first one's result got `57P03` after 60 to 121 s. Five different ones ended at once.
- **Cause:** the drop ends only statements that have reached the queue, and later scans look the warehouse up in their snapshot.
- **Fix:** before each scan, a statement marks itself as being at its warehouse, and then looks it up in the roster. If it is not there, the
  newest catalog decides, since the roster may also be older than the warehouse. A drop changes the roster before it cancels the marked
  statements, so none can pass between the two. Scans that skip the queue, such as upkeep's, are marked too.
- **Cost:** a look at the roster for each scan, and a snapshot if the warehouse is missing there. It was not measured.
- **Test:** two in tests/integration/cluster/test_competing_warehouses.py.
