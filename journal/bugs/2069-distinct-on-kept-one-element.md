# `DISTINCT ON` kept one element of an unnested array

- **Found by** the tester of reports, a model.
- **Shown:** `SELECT DISTINCT ON (customer) customer, unnest(items) ... ORDER BY customer, day DESC` gave one item for
  each customer.
- **Cause:** DuckDB unnests before every modifier. With `ORDER BY`, PostgreSQL does so last, unless a key is unnested.
- **Fix:** in that case the binder moves all but the unnesting and `LIMIT` into a subquery
  (`written-without-unnested-keys.patch`).
- **Test:** tests/dialect/cases/clauses.sql.
- **Not chosen:** a rewrite of the syntax, which cannot tell what a key names behind a star, or one in the planner,
  which no longer knows a view's dialect.
- **Cost:** none.
