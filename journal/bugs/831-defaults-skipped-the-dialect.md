# 831. Column defaults skipped the dialect's casts (fixed)

- **Found by** a model that compared statements with PostgreSQL.
- **Shown:** `DEFAULT 'abcd'::varchar(2)` was not cut, an integer's `25e-1` was 2 for 3, and a text's `1::float8` was `1.0`.
- **Cause:** the parser cast a default by DuckDB's rules.
- **Fix:** the parser leaves it as SQL, and the engine evaluates that once, in the column's type. The log still holds
  only the value.
- **Rejected:** repeating the casts in the parser. Of 42 defaults tried, 9 gave other values, by several rules.
- **Test:** tests/dialect/cases/defaults.sql.
