# 2064. `GROUPING` read another column beside an average

- **Found by** the design review, a model.
- **Shown:** beside `avg(amount / units)`, `WHERE all_regions = 1` gave subtotals. With one `GROUPING` the query got `XX000`.
- **Cause:** the average became a sum by a count, which moved the aggregate's `GROUPING` columns by two. Only then were its
  columns paired with those of the new projection, by position.
- **Fix:** `ProjectAbove` is the only function there that inserts a projection. It pairs columns by binding, before any change.
  It costs nothing.
- **Test:** the statements with `GROUPING` in tests/dialect/cases/declared_places.sql.
