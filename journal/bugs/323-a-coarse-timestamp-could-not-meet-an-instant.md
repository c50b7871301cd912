# 323. A coarse timestamp could not meet an instant

- **Found by** the tester of clients, a model.
- **Shown:** JDBC's `OffsetDateTime` got `42804` in `>`, `BETWEEN` or `coalesce` with a `timestamp(0)` or `timestamp(3)`,
  and `42883` in `-` and `age`. So did `now()`.
- **Cause:** of the timestamps, only that of microseconds had an implicit cast to `TIMESTAMPTZ`.
- **Fix:** the two coarser ones have it too. `TIMESTAMP_NS` still needs a cast, as either side would lose something.
- **Test:** `coarseTimes` in tests/clients/JdbcChecks.java, and
  `test_a_coarse_timestamp_meets_an_instant_as_a_fine_one_does` in tests/integration/sessions/test_sent_values.py.
