# `BETWEEN` read a quoted bound as the other bound's type

- **Found by** the tester of a user's work, a model.
- **Shown:** `day BETWEEN date_trunc(...) AND '2026-01-31T23:59:59-05:00'` took in 1 February, also in a `DELETE`.
- **Cause:** DuckDB gives all three operands one type, and so it does for `IN`. PostgreSQL makes two comparisons, and in
  `IN` it types only the items without columns together.
- **Fix:** `BETWEEN` binds as two comparisons. Where its operand cannot be copied, each bound is first read beside the
  operand alone. `IN` types its items as PostgreSQL does (`zones-and-digits-of-quoted-values.patch`).
- **Test:** tests/dialect/cases/quoted_values.sql.
- **Cost:** none.
