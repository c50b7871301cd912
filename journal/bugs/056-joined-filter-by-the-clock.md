# 56. A joined table's filter by the clock kept yesterday's rows

- **Found by** the tester of reuse, a model.
- **Shown:** `age(signed_up) < INTERVAL 7 DAY` gave the same count after midnight.
- **Cause:** workers believed DuckDB that `age` and `localtimestamp` are consistent. Only the coordinator knew better.
- **Fix:** both ask sql/logical/clock.h, which also knows `TIMETZ AT TIME ZONE` and looks into lambdas.
- **Test:** `test_a_joined_tables_filter_follows_the_clock` in tests/integration/reuse/test_kept_state.py.
