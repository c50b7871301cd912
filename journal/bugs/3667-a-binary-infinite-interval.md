# 3667. A binary infinite interval was taken for 178,956,970 years

- **Found by** the tester of drivers, a model.
- **Shown:** as a parameter. 0.3.0 has it too.
- **Cause:** `ReadBinaryInterval` did not know PostgreSQL's two special values.
- **Fix:** it refuses them, as their text is refused.
- **Test:** `test_a_binary_infinite_interval_is_refused` in tests/differential/test_sent_by_drivers.py.
