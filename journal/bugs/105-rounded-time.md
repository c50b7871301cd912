# 105. A time parameter was rounded before it was compared

- **Found by** the tester of clients, a model.
- **Shown:** `at_time >= $1` with 12:00:00.4 deleted the row of 12:00:00.
- **Cause:** the text was read in the column's unit.
- **Fix:** it is read in microseconds if that unit would lose a digit, also inside nested values.
- **Test:** `test_a_time_is_not_rounded_to_the_unit_of_its_column` in tests/integration/sessions/test_sent_values.py;
  `timestamps` in tests/clients/JdbcChecks.java.
