# 4562. An idle cast of a column hides a `ROLLUP` key (open)

- **Found by** the tester of times, a model. 0.3.0 has it too.
- **Shown:** `date_trunc('day', s::timestamp)` beside `GROUP BY s, ROLLUP (date_trunc('day', s))` gives the day in the totals, and PostgreSQL NULL.
- **Cause,** inferred: PostgreSQL's parser drops the cast of a `timestamp` to its own type. Here a key must be written alike but for its constants.
- **Fix:** none was tried, for lack of time.
- **Test:** the statement marked with this bug in tests/dialect/cases/time_precision.sql, expected to fail.
