# 7437. Bands with an infinite top were refused (partly open)

- **Found by** the tester of SQL, a model, before any release had it.
- **Shown:** `VALUES (100, 'Infinity'::numeric)` joined to a `bigint` got `0A000`. `coalesce(high, 'Infinity'::numeric)` in a view or `WITH` query got `22003`,
  though it was only compared.
- **Cause:** the fix of [7085](7085-an-infinite-numeric-makes-floats.md) refused a comparison by the width of a type, and saw a choice only within one expression.
- **Fix:** the first refusal is undone, so such a column of floats is compared as in 0.5.0. A comparison reads a choice from another query through a
  companion, which holds its float and its decimal.
- **Still open:** beside such a column of floats, an amount of over 15 digits can tie with a bound. The choice still gets `22003` under `min`, `max` or a window's
  `ORDER BY`, for which nothing was tried. So does `high > 1000` in a select list, though `1000 < high` and the same test in `WHERE` work. The cause of that was not found.
  The refusal stays, since the floats of 0.5.0 changed stored amounts in silence.
- **Test:** "The top band may be open" in tests/dialect/cases/unheld_numerics.sql. The statements marked with this bug are expected to fail.
