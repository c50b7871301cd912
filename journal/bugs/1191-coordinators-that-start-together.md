# 1191. Coordinators that started together shared temporary schemas

- **Shown** once, by 12 tests of one cluster: a new session's `CREATE TEMP TABLE s` found that table, just after a session on
  the other coordinator had made its own.
- **Cause,** by reading: a temporary schema was named by its coordinator's starting time and a counter. With equal times, two
  sessions had one schema, and each coordinator dropped the other's as unused. The run's starting times were not kept.
- **Fix:** the coordinator's name goes into that number too.
- **Test:** `AreToldApartForCoordinatorsThatStartedTogether`.
