# A column made by `max` rounded later times to seconds

- **Found by** the tester of clients, a model.
- **Shown:** a table made by `SELECT max(sold)` of a `timestamp(0)` rounded 23:59:59.7 into the next day. The catalogs
  gave every timestamp the precision 6.
- **Cause:** the precision is part of DuckDB's type, which aggregates keep.
- **Fix:** as in bug 2066, a new column keeps it only where PostgreSQL does. The catalogs show it.
- **Test:** tests/dialect/cases/inferred_types.sql.
- **Cost:** none.
