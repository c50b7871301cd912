# 3665. `round($1, $2)` rounded a float

- **Found by** the tester of drivers, a model.
- **Shown:** 1.005 became 1 at two places. 0.3.0 has it too.
- **Cause:** an untyped argument prefers a float, but PostgreSQL has this function only for a numeric.
- **Fix:** `round`, `trunc` and `log` of two arguments prefer a numeric.
- **Test:** `test_untyped_parameters` in tests/differential/test_sent_by_drivers.py.
