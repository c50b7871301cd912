# A Parquet time far beyond the day ended the coordinator

- **Found by** the tester of connectors and tools, a model.
- **Shown:** a load of it into a `text` column ended the coordinator. In a `time` column it committed, and `::text` ended a worker.
- **Cause:** DuckDB's cast to text takes the hour for an index, and nothing had checked the time.
- **Fix:** [that of 7098](7098-values-beyond-their-type.md), whose check comes before any cast or message. A table that already holds such a time can still end a node. See [the upgrade](../../docs/upgrading/next.md).
- **Cost:** none.
- **Test:** `test_a_time_beyond_the_day_is_never_cast` in tests/integration/loads/test_odd_names_and_values.py.
