# 631. A percentile of intervals, and the type of NULL, are spelled otherwise than in PostgreSQL

- **Open.** Found by comparing with PostgreSQL 18.
- **Shown:** the median of one and two months is `45 days`, which equals PostgreSQL's `1 mon 15 days`. `pg_typeof(NULL)` is
  `text`, not `unknown`.
- **Cause:** DuckDB interpolates microseconds. `pg_typeof` names the type that a value is sent as.
- **Test:** tests/dialect/test_cases.py, as an expected failure.
