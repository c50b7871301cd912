# 2098. ARRAY of a subquery sorted by another column, and lost DISTINCT

- **Found** by the tester of the dialect, a model: `ARRAY(SELECT DISTINCT date_trunc(...) AS day ... ORDER BY day)` listed
  each month twice.
- **Cause:** each sort key was copied into the select list. There a name means the table's column, and takes part in
  `DISTINCT`.
- **Fix:** `array-subquery-sorts-as-its-query.patch` first settles whether a key is the selected column, by name or by
  expression. Where a key must still be added, `DISTINCT` stays on the first column alone.
- **Test:** "ARRAY of a subquery sorts as that query would" in `tests/answers/subqueries.sql`, which fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
