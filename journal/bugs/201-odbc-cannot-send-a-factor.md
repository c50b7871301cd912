# 201. ODBC could not send a fraction beside an integer

- **Found by** the tester of the fixes to clients and nodes, a model.
- **Shown:** `cents * ?` with 0.4 got `0A000` every time.
- **Cause:** That of bug 192: the result was described as an integer.
- **Fix:** That of bug 192.
- **Test:** `test_a_described_statement_takes_a_fractional_factor` in tests/integration/sessions/test_sent_values.py.
