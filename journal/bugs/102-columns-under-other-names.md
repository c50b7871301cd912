# 102. A prepared statement gave values under other columns' names

- **Found by** the testers of clients and of writes, models.
- **Shown:** revenue 7 and cost 100, for 100 and 7.
- **Cause:** the check compared types alone.
- **Fix:** it compares names and scales too. That needed names that no value changes: describing and running rewrite `=
  ANY($1)` differently, so such columns are named at parsing. A first form of this took a `*` in a subquery for the
  column's own.
- **Test:** `test_a_described_result_keeps_its_names_and_scales` and `test_a_value_does_not_rename_a_column` in
  tests/integration/cluster/test_truthful_reports.py; asyncpg in tests/clients/test_python.py.
