# `optimizer = off` reversed the elements of an unnested array

- **Found by** the cases of the dialect, when they first ran with all short cuts forbidden.
- **Shown:** `SELECT array_agg(x) FROM t, unnest(t.a) x GROUP BY id` gave `{2,1,3}` for `{3,1,2}`. The manual says that turning the
  optimizer off changes no answer.
- **Cause:** the rewrite that unnests each row in place is what keeps the order, but it ran as a part of the optimiser.
- **Fix:** it runs for every plan, and is not among the short cuts.
- **Cost:** `optimizer = off` is no longer a second opinion on that rewrite. PostgreSQL still is, in the tests.
- **Test:** the last case of tests/answers/nested.sql.
