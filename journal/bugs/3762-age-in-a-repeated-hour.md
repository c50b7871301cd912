# 3762. `age` differed from PostgreSQL's within a repeated hour

- **Found by** the fixer of the dialect, a model, who followed a tester's lead.
- **Shown:** from the first 01:40 to the second 01:10 it gave `-00:30:00`, and PostgreSQL `-1 mons +29 days 23:30:00`.
- **Cause:** both subtract what the clocks showed, but PostgreSQL takes the direction from the instants. Those had been cast away.
- **Fix:** two instants go to DuckDB's `age` as they are, which does the same.
- **Test:** the last statement of tests/dialect/cases/times.sql.
