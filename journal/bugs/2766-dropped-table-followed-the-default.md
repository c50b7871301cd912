# 2766. A dropped table followed a later, shorter `--retention`

- **Found by** an earlier tester, a model, as a lead. The test then showed it.
- **Shown:** `UNDROP` got `72000`, though a dropped table is to keep the retention that it had.
- **Cause:** the default was looked up in each round.
- **Fix:** the drop notes the default. Tables that an earlier release dropped still follow the flag, so the log replays as
  it did.
- **Cost:** lowering the flag no longer frees dropped tables. `UNDROP` and a shorter retention do, so a full store now
  allows the `RENAME` that this may need.
- **Test:** `test_a_dropped_table_keeps_the_default_retention_that_it_had` in
  tests/integration/cluster/test_replica_flags.py.
