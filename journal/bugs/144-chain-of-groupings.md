# 144. A chain of groupings planned for ever

- **Found by** the tester of overload, a model.
- **Shown:** 32 `WITH` tables, each grouping the one before, ignored timeouts, cancels and SIGTERM.
- **Cause:** DuckDB's filter pushdown rewrote the input of a grouping twice, and that of a window too.
- **Fix:** push-filters-down-once.patch rewrites it once, and adds a stop point.
- **Test:** `test_a_chain_of_groupings_is_planned` in tests/integration/limits/test_costly_statements.py.
