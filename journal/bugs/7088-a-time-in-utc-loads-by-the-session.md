# A Parquet time of day in UTC loaded by the session's zone

- **Found by** the tester of connectors, a model.
- **Shown:** in New York's zone, 10:00 UTC in nanoseconds became `10:00:00-05`, and a `time` column refused it in microseconds.
- **Cause:** such leaves had no zone in their form, so the load used the context's casts between `TIME` and `TIMETZ`, which take the session's offset.
- **Fix:** the form says that the time is in UTC, and `LeafReader::TimesOfDay` converts without the context.
- **A wrong lead:** a struct with an instant was said to be refused for a map in that zone. It is in every zone, and without an instant too, since no map casts back to a struct.
- **Cost:** such a column is no longer passed through as it is. That was not timed.
- **Test:** `test_a_time_of_day_in_utc_loads_alike_in_every_zone` in tests/integration/loads/test_odd_names_and_values.py.
