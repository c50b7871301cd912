# 630. Statistics of NaN or infinity can be 0 or NULL where PostgreSQL gives NaN

- **Open.** Found by comparing every function with PostgreSQL 18.
- **Shown:** `var_pop` of one infinite value is 0, and `regr_slope` of one NaN is NULL. Most larger groups get `22003`.
- **Cause:** DuckDB answers for a group of one row without looking at its state.
- **Not tried:** a patch would change the answers of `dialect = duckdb` too. PostgreSQL's dialect would need its own last
  step for a dozen aggregates, each under a name that the kernels know.
- **Test:** tests/dialect/test_cases.py, as an expected failure.
