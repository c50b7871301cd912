# 217. Two refusals that the tests had excused

- **Found by** the oracles and the test of public Parquet files, once they excused less.
- **Shown:** `nanoseconds = instant` got `42846` as soon as a row reached it. A Parquet map without values got `22P04`.
- **Cause:** `TIMESTAMPTZ` had a cast only to microseconds, and nanoseconds and milliseconds none to
  milliseconds or seconds, so `TRY_CAST` gave NULL. The reader demanded two fields of a map.
- **Fix:** Each has a cast to each unit, in the session's zone (zoned-casts-to-every-unit.patch). Such a map loads as the
  list of its keys, as Arrow reads it (parquet-with-only-a-maps-keys.patch).
- **Left:** comparing `TIMESTAMP_NS` with `TIMESTAMPTZ` asks for a cast, since neither holds the other's values.
- **Tests:** "an instant is cast to a timestamp of any unit" in tests/answers/time_zones.sql, and `map_no_value` in
  tests/integration/loads/test_public_parquet.py.
