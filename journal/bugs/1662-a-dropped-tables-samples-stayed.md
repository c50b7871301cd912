# 1662. A dropped table's samples stayed

- **Found** by a reader, a model, before the pool was released.
- **Cause:** only the first samples of another table began a sweep, and one that failed was not repeated. Samples hold the
  constants of aggregates, so these could stay for good.
- **Fix:** a coordinator also sweeps once a table that it sampled is gone. It sees that in its own catalog, without the store.
- **What remains:** if all that sampled the table have restarted, the sweep waits for the next query of any large table.
- **Test:** `test_a_dropped_tables_samples_go_without_another_query`.
