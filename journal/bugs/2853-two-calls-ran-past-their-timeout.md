# 2853. Two calls ran past their timeout, and lost their connection

- **Found** by the fixer of the engine, a model, going through [DuckDB's later fixes](../later-duckdb.md) a second time.
- **Shown:** `equi_width_bins` between two neighbouring doubles, and `generate_series` of `timestamptz` by microseconds as a list.
- **Cause:** the first one's step was too small to move a boundary. The second lacked the stop point that it has without a zone.
- **Fix:** `bins-and-zoned-series-come-to-an-end.patch`.
- **Test:** "bins between close doubles" in `tests/answers/rare_faults.sql`, and "zoned series" in
  `tests/integration/limits/test_bounded_statements.py`.
