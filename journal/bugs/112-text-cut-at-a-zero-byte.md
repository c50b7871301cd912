# 112. `varve sql` cut text at a zero byte

- **Found by** the tester of clients, a model.
- **Shown:** `paid` for `paid`, a zero byte and `back`.
- **Cause:** the value's length was ignored.
- **Fix:** it is used, and the byte is written as `\000`.
- **Test:** `test_varve_sql_prints_past_a_zero_byte` in tests/integration/cluster/test_truthful_reports.py.
