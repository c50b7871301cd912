# 630. Statistics of NaN or infinity could be 0 or NULL where PostgreSQL gives NaN

- **Fixed.** Found by comparing every function with PostgreSQL 18.
- **Shown:** `var_pop` of one infinite value was 0, and `regr_slope` of one NaN was NULL.
- **Cause:** DuckDB answers for a group of one row without looking at its state.
- **Fix:** in PostgreSQL's dialect, eleven aggregates correct DuckDB's result from its state. Kernels know them by their
  written names. A variance of several rows with such a value still gets `22003`, since its state is also that of an overflow.
- **Test:** tests/dialect/cases/statistics.sql.
