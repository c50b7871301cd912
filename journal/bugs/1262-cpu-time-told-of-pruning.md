# 1262. `sys.queries` told a bound user what was pruned

- **Found by** the reader of row policies, a model.
- **Shown:** `worker_cpu_ms` was 0 for `n > x` just when no hidden row had more, so 31 queries found the greatest hidden
  integer.
- **Cause:** only the counters were hidden.
- **Fix:** so is every column about a query's work.
- **Test:** `test_neither_plans_nor_system_tables_tell_of_hidden_rows` in tests/integration/access/test_policies.py.
