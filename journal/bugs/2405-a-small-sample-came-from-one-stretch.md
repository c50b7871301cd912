# 2405. A small sample came from one stretch of its table

- **Found** by a developer, a model, going through [DuckDB's later fixes](../later-duckdb.md): `USING SAMPLE 10 ROWS` of a
  million ascending numbers gave ten between 15,037 and 39,247.
- **Cause:** DuckDB's reservoir replaces rows in bulk, by a rule that is not fair for small sizes. Separately, any two
  samples without a seed counted as equal expressions.
- **Fix:** in `samples-of-rows-are-fair.patch`, the operator has each row draw a lot, and keeps those with the least. A
  percentage is taken of each 100,000 rows.
- **Test:** "a sample has its size, and comes from the whole table" in `tests/answers/volatile.sql`, which fails on 0.3.0.
- **Cost:** a random number for each row, and room for twice the sample. A seed chooses other rows than in 0.3.0. Not timed.
