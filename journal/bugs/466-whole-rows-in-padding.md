# 466. count(t.*) counted an outer join's padding

- **Found by** a tester, a model, from public reports.
- **Shown:** a store without sales had a count of 1. So it had by `count(t)`.
- **Cause:** the parser dropped `t.*` as it does `*`, and `t` was a struct that is never NULL.
- **Fix:** both are the table's row, which is NULL in padding. Testing all columns for NULL would lose real rows, so the
  table gets a hidden column, only if its row is read (whole-rows-are-null-in-padding.patch). Inside `ON`, and in the
  `FROM` of `UPDATE` and `MERGE`, padding is still a struct of NULLs.
- **Test:** tests/answers/outer_joins.sql.
