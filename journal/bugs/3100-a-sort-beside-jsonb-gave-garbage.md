# 3100. A correlated subquery that read a `jsonb` lost rows or gave garbage

- **Found by** the fixer of the dialect, a model, while testing bug 1351.
- **Shown:** `LATERAL (SELECT ... WHERE doc ? 'a' AND n < cents ORDER BY n LIMIT 1)` gave no rows, and
  `(SELECT concat(bare, doc))` gave -1034295557660778502.71 for 1.10.
- **Cause:** such a subquery sorts by its outer columns. DuckDB's sort reads columns back from its key, but a `jsonb` is
  there in its comparison form, which has another length. So the keys after it were read at the wrong place.
- **Fix:** if any key has a form, all columns are kept beside the key (`sort-keeps-keys-beside-a-form.patch`).
- **Cost:** such a sort holds its other keys twice.
- **Test:** the last cases of tests/dialect/cases/lateral.sql.
