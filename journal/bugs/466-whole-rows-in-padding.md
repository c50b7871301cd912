# 466. count(t.*) counted an outer join's padding

- **Found by** a tester, a model, from public reports.
- **Shown:** a store without sales had a count of 1. So it had by `count(t)`.
- **Cause:** the parser dropped `t.*` as it does `*`, and `t` was a struct that is never NULL.
- **Fix:** both are the table's row, which is NULL in padding. Testing all columns for NULL would lose real rows, so the
  table gets a hidden column, only if its row is read (whole-rows-are-null-in-padding.patch). A later join's `ON` and its
  lateral side see that too. `UPDATE`, `DELETE` and `MERGE` plan their tables before they bind expressions, so there such a row
  gets `0A000`; marking every padded table in advance would have changed the plans of all their outer joins.
- **Earlier releases' views** keep the struct of NULLs for a bare `t`, which is DuckDB's documented value, and their reading of
  a name in `ORDER BY`. Only `count(t.*)` is mended in them. tests/stored_formats/names.py has the answers of 0.2.0.
- **Test:** tests/answers/outer_joins.sql.
