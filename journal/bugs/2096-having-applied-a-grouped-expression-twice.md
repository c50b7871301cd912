# 2096. HAVING applied a grouped expression twice

- **Found** by the tester of the dialect, a model: with `cents / 100 AS cents`, `HAVING cents / 100 >= 5` tested `cents / 100
  / 100`.
- **Cause:** `HAVING` preferred an alias to a column, unless the bare column was itself a key.
- **Fix:** `having-keeps-grouped-expressions.patch` resolves the condition both ways. Wherever the reading without aliases is
  a grouped expression, that reading is taken.
- **Not chosen:** the finder's rule, that an alias counts only if no column has its name. It would refuse `sum(amount) AS
  amount ... HAVING amount > 30`, which `duckdb` promises.
- **Test:** "in HAVING an alias hides a column only outside the grouped expressions" in `tests/answers/group_keys.sql`, which
  fails on 0.3.0.
- **Cost:** one more copy of the condition while planning. Not timed.
