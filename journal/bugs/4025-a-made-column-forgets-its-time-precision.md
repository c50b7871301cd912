# 4025. `CREATE TABLE AS` forgets a time's precision (open)

- **Found by** the tester of clients, a model.
- **Shown:** a column made from `now()::timestamptz(0)`, `::time(0)` or `::timestamp(2)` keeps the fractions of later writes, which
  PostgreSQL rounds. The query's own values are rounded.
- **Cause:** such a cast is a call that rounds, and its result has the plain type. Only `timestamp(0)` and `timestamp(3)` are types.
- **Considered, and not built:** a precision in the column's definition. That changes the stored format, and every way of writing
  would have to apply it: inserts, updates, merges, defaults and each kind of load. Refusing the statement would refuse common SQL.
- **Test:** tests/dialect/cases/time_precision.sql, expected to fail.
