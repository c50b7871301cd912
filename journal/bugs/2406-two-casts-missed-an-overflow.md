# 2406. Two casts missed an overflow

- **Found** by a developer, a model, going through [DuckDB's later fixes](../later-duckdb.md): a 1 with 274 zeros was read as
  a `HUGEINT`, and `true::DECIMAL(1, 1)` was 0.1.
- **Cause:** a count of digits had eight bits. The cast of a boolean ignored the scale where no whole digit fits.
- **Fix:** `zeros-and-booleans-overflow-their-casts.patch`.
- **Test:** "neither 256 zeros nor true fit where they are too large" in `tests/answers/numeric_limits.sql`, which fails on
  0.3.0.
- **Cost:** none.
