# 71. Rows that `CASE` sets aside ran out of memory

- **Found by** the tester of answers, a model.
- **Shown:** `53200` for a guarded `range(quantity)`.
- **Cause:** kernels compute every branch for all rows and catch errors, but memory and time cannot be caught.
- **Fix:** `CASE`, `COALESCE`, `AND`, `OR` and sieves leave to DuckDB what calls a function whose result can grow
  without bound. exec/kernels/terms/growth.h lists those.
- **Test:** "a row that is set aside builds no huge value" in tests/answers/guards.sql.
