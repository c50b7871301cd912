# An integer that is rounded by a column stayed an integer

- **Found by** the fixer of the engine, a model, as bug 3156 was.
- **Shown:** for 7 and 1, `round(n, places) / 2` was an integer's division, and the text of `round(n, places)` is `7`, not `7.0`.
- **Cause:** the rule for `round` and `trunc` left a count of places that is no constant to DuckDB.
- **Fix:** the result is a numeric, so its value is right.
- **Left:** its text lacks the zeros, since that type has no places. Keeping them for each row was not tried.
- **Test:** the last statements of tests/dialect/cases/shown_places.sql, of which one is expected to fail.
