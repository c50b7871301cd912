# 2159. A dropped table's samples stayed in the store

- **Found** by a reader of the journal, a model: after a coordinator's restart, a dropped table's object under
  `meta/samples/` stayed.
- **Cause:** only a coordinator that had itself sampled a table swept.
- **Fix:** each coordinator lists the samples at its start and every 10 minutes, and sweeps as soon as one of their tables
  is dropped. A dropped warehouse's notes were bug 3205.
- **Test:** `test_a_dropped_tables_samples_go_after_a_restart` in tests/integration/store/test_leftovers.py.
- **Cost:** one listing in 10 minutes.
