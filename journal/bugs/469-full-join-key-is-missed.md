# 469. COLUMNS missed the key of a FULL JOIN

- **Found by** a tester, a model, from public reports.
- **Shown:** with a lambda it left the key out, and `UNPIVOT` got `XX000`.
- **Cause:** that key is a `COALESCE`, and only plain columns had names there.
- **Fix:** full-join-key-is-a-column.patch.
- **Test:** tests/answers/outer_joins.sql.
