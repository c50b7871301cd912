# 4026. Common spellings were refused, and not listed (partly open)

- **Found by** the tester of clients, a model.
- **Shown:** `current_timestamp(0)`, `localtimestamp(3)`, columns of `timestamptz(3)` and `time(0)`, `interval 'P1DT2H'`, octal
  escapes in a `bytea` literal, `tableoid` and `max_index_keys` got errors.
- **Cause:** DuckDB has none of them.
- **Fix:** `current_timestamp(p)`, `localtimestamp(p)` and `localtime(p)` round their clocks, as the casts do. The columns have the field of
  [4025](4025-a-made-column-forgets-its-time-precision.md). An ISO interval is spelled out with its units and read as any other, so a load's
  check of its fractions holds. One function reads octal escapes for literals, arrays, casts and loads.
- **Found on the way:** Prisma's `timestamp(3) DEFAULT CURRENT_TIMESTAMP` was refused, since the check of a clock's column lacked that type.
  A cast of the text `\400` to `bytea` gave a backslash, where PostgreSQL refuses. Both are mended.
- **Still refused,** and listed in docs/sql.md: `tableoid`, `max_index_keys`, `timetz(p)`, arrays of such times, a default of
  `current_timestamp(p)`, and ISO intervals without units. No fix of those was tried.
- **Test:** tests/dialect/cases/time_precision.sql, where the first two are expected to fail, and tests/dialect/test_time_places.py.
