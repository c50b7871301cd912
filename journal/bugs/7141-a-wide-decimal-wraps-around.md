# A Parquet decimal beyond its precision was stored as another number

- **Found by** the tester of connectors and tools, a model.
- **Shown:** 700.00 in a column that was declared `decimal(4,2)` became 44.64. Integers that were declared to have 8 or 16 bits wrapped in the same way.
- **Cause:** DuckDB's reader cut the stored integer to the width of the declared type.
- **Fix:** in parquet.patch, a decimal stops at the end of its width. That is out of range, so [the load's check](7098-values-beyond-their-type.md) names its row. An integer, or a decimal in bytes, fails the file.
- **Cost:** a comparison for each such value that DuckDB's reader gives. It was not timed.
- **Test:** the two tests of `beyond_its_width` in tests/integration/loads/test_odd_names_and_values.py.
