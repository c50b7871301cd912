# 3601. A large load did not wake a suspended warehouse

- **Found by** the tester of faults, a model.
- **Shown:** the coordinator fetched all objects itself, and got `53100` each time if its disk was smaller. 0.3.0 has it too.
- **Cause:** a warehouse without ready workers left the load to the coordinator, so nothing used it.
- **Fix:** `CountLoadingWorkers` counts those that a scan would wake.
- **Cost:** the load waits for them, as a query does.
- **Test:** `test_a_suspended_warehouse_is_woken_for_it` in tests/integration/loads/test_bulk_loads.py.
