# 4026. Common spellings were refused, and not listed (partly open)

- **Found by** the tester of clients, a model.
- **Shown:** `current_timestamp(0)`, `localtimestamp(3)`, columns of `timestamptz(3)` and `time(0)`, `interval 'P1DT2H'`, octal
  escapes in a `bytea` literal, `tableoid` and `max_index_keys` got errors.
- **Cause:** DuckDB has none of them.
- **Fix:** `current_timestamp(p)`, `localtimestamp(p)` and `localtime(p)` round their clocks, as the casts do.
- **Still refused,** and now listed in docs/sql.md: the rest. No fix was built. The columns need what
  [4025](4025-a-made-column-forgets-its-time-precision.md) needs, and accepting them without it would store wrong values. A new spelling
  of intervals or bytes also needs the checks that keep loads exact.
- **Test:** tests/dialect/cases/time_precision.sql, where the open ones are expected to fail.
