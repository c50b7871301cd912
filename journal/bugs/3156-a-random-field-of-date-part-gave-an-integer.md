# A random field of `date_part` gave an integer

- **Found by** the fixer of the engine, a model, who made one operand volatile in each of 579 statements.
- **Shown:** `date_part(CASE WHEN random() < 2 THEN 'month' END, day) / 2` dropped its fraction.
- **Cause:** a field that is no constant is refused, but that test only looked for columns. So this one had DuckDB's meaning.
- **Fix:** it is refused too.
- **Test:** the last statement of tests/dialect/cases/numbers.sql.
