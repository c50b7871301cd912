# 631. A percentile of intervals, and the type of NULL, were spelled otherwise than in PostgreSQL

- **Fixed.** Found by comparing with PostgreSQL 18.
- **Shown:** the median of one and two months was `45 days`, which equals PostgreSQL's `1 mon 15 days`. `pg_typeof(NULL)`
  was `text`, not `unknown`.
- **Cause:** DuckDB interpolates microseconds. `pg_typeof` named the type that a value is sent as.
- **Fix:** a percentile [interpolates each field](../postgres-last-digits.md#percentiles). NULL and a constant in quotes are `unknown`.
- **Test:** percentiles.sql and functions.sql in tests/dialect/cases.
