# 2851. A power of two printed as its double

- **Found** by the fixer of the engine, a model, going through [DuckDB's later fixes](../later-duckdb.md) a second time.
- **Shown:** in the dialect `duckdb`, `(2::DOUBLE ^ 81)::TEXT` was 4.8e+24, and that of 2^807 began with a letter.
- **Cause:** where the fast way to the shortest digits gives up, the exact one scales a power of two by four, but divided by two.
- **Fix:** `powers-of-two-print-their-value.patch`.
- **Test:** "the text of each power of two reads back" in `tests/answers/numeric_limits.sql`.
