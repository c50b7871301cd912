# 601. A recursive query rounded each step to the scale of its start

- **Found by** the random comparison with PostgreSQL of statements as written.
- **Shown:** `SELECT 100::numeric UNION ALL SELECT v * 1.05 ...` gave 100, 105, 110, where PostgreSQL has 110.25.
- **Cause:** DuckDB gives the table the types of its first branch, and casts the second to them.
- **Fix:** in PostgreSQL's dialect, the step is bound on trial, and a decimal that it would outgrow is widened
  (written-with-postgres-numbers.patch). DuckDB's dialect keeps its rule.
- **Test:** tests/dialect/cases/numbers.sql.
