# 7063. The year of an infinite `timestamp(0)` or `timestamp(3)` was NULL

- **Found by** the tester of writes, a model.
- **Shown:** `WHERE extract(year FROM valid_to) >= 2026` left out the row that is valid for ever. The year of 44 BC was -43.
- **Cause:** `GuardField` listed the types that it guards, and lacked these two.
- **Fix:** it lists the types that need no guard, and casts any other to `TIMESTAMP`. `date_add` and `generate_series` had such lists too, and now
  ask `IsLocalTimestamp`.
- **Cost:** a cast for each row where statistics do not rule out such values. Not timed.
- **Test:** "Every kind of timestamp has the fields of a plain one" in tests/dialect/cases/time_precision.sql.
