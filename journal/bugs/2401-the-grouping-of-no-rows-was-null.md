# 2401. GROUPING of a correlated subquery's total was NULL without rows

- **Found** by the tester who tried other systems' public bug reports, a model, as a lead.
- **Cause:** decorrelation joined the aggregate with an inner join unless one of its calls has a value for no rows. It forgot
  that `GROUPING` has one.
- **Fix:** `total-of-no-rows-has-its-grouping.patch`.
- **Test:** "the total of a correlated subquery without rows has its GROUPING" in `tests/answers/subqueries.sql`.
- **Cost:** none.
