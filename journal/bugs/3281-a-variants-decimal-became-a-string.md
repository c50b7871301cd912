# 3281. A `VARIANT`'s decimals became strings

- **Found by** the tester of clients and outside tools, a model.
- **Shown:** Spark's `{"a":19.99}` loaded as `{"a":"19.99"}`. An instant lost its nanoseconds.
- **Cause:** DuckDB's reader passed decimals on as text, and instants as microseconds.
- **Fix:** the patch of bug 3280 writes both with all their digits, and decimals as numbers.
- **Test:** `test_a_variants_decimal_stays_a_number` and the next, in tests/integration/loads/test_files_of_other_writers.py.
