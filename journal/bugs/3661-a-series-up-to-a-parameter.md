# 3661. An untyped parameter made a series one of `bigint`

- **Found by** the tester of drivers, a model.
- **Shown:** `sum(i) / count(*)` over `generate_series(1, $1)` gave 2.5 for 2. 0.3.0 has it too.
- **Cause:** only a series with a step typed its bounds by each other.
- **Fix:** so does one without.
- **Cost:** as in PostgreSQL, a bound beyond `integer` needs a `bigint` beside it.
- **Test:** `test_untyped_parameters` in tests/differential/test_sent_by_drivers.py.
