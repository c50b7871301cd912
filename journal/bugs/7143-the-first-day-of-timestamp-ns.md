# A TIMESTAMP_NS of its first day could not be exported

- **Found by** the tester of connectors and tools, a model.
- **Shown:** after a load of 1677-09-21, its text and the exports of its table got `22003`.
- **Cause:** DuckDB subtracted that day's midnight, which is before the type's range. It also rounded to microseconds to find the day.
- **Fix:** dates-and-times.patch splits the value by a remainder.
- **Cost:** none.
- **Test:** `test_a_timestamp_ns_has_its_text_on_every_day` in tests/integration/loads/test_odd_names_and_values.py.
