# 2880. A database's first worker did not start while the store took no writes

- **Found by** the tester who recorded clients' requests, a model, as a lead.
- **Shown:** a cluster was loaded without workers, and its store then refused writes. No worker became ready.
- **Cause:** a worker needs `meta/database-id`, which only workers and backups drew.
- **Fix:** a coordinator draws it as soon as it has its first lease, for which the store must take writes anyway.
- **Left:** clients do not wait for that, so a store that stops between those two writes still holds up workers until it
  takes writes again. A moment earlier, it would have held up the coordinator.
- **Cost:** one read of the store at a coordinator's start.
- **Test:** `test_a_databases_first_worker_starts_in_a_store_that_takes_no_writes` in
  tests/integration/store/test_reads_beside_a_troubled_store.py.
