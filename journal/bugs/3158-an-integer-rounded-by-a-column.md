# An integer that is rounded by a column stayed an integer

- **Found by** the fixer of the engine, a model, as bug 3156 was.
- **Shown:** for 7 and 1, `round(n, places) / 2` was an integer's division, and the text of `round(n, places)` is `7`, not `7.0`.
- **Cause:** the rule for `round` and `trunc` left a count of places that is no constant to DuckDB.
- **First fix:** the result became a numeric. Its text still lacked the zeros, as did that of a numeric whose count of places
  depended on `current_date`.
- **Fix:** places that are no constant get `0A000` for an integer, as they did for a numeric. The count decides the result's type,
  and all that follows places relies on no value having more of them than its type.
- **Cost:** `round(n, places)` of an integer was answered before, rightly unless it became text.
- **Test:** the last statements of tests/dialect/cases/shown_places.sql.
