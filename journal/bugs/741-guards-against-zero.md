# 741. Guards against division by zero truncated or failed

- **Found by** a reader of the dialect, a model, beside PostgreSQL 18 and before any release.
- **Shown:** `7 / nullif(n, 0.0)` was 3 for an integer 2, not 3.5. `SELECT n <> 0 AND a / n > 1` got `22012`.
- **Cause:** PostgreSQL's `nullif` gives its first argument the type that it was compared in. And DuckDB skips decided
  rows of `AND` and `OR` only in a filter. Neither showed while `/` always gave a float.
- **Fix:** src/sql/dialect/numbers/number_casts.cpp and conjunctions-skip-decided-rows.patch.
- **Test:** tests/dialect/cases/guarded_quotients.sql.
