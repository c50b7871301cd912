# 3723. An inner alias did not hide an outer table

- **Found** as a lead by earlier testers, and repeated by the fixer of policies, all models.
- **Shown:** `SELECT (SELECT t.n FROM u t) FROM t` read the outer `t` if `u` lacked `n`. PostgreSQL gives `42703`. Such a slip
  in `DELETE ... WHERE n IN (...)` matched every row.
- **Cause:** DuckDB tries each outer query for any name that fails to bind.
- **Fix:** in `postgres`, the nearest table of that name must have the column (`zzz-inner-alias-hides-an-outer-table.patch`).
  Views of earlier releases keep their meaning.
- **Test:** tests/dialect/test_scopes.py.
