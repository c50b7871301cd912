# 332. `AT` after the name of a `WITH` table was ignored

- **Found by** the tester of the core, a model.
- **Shown:** `WITH good AS (FROM t) UPDATE t ... FROM good AT (VERSION => 12)` stored today's values again. Any version
  was accepted.
- **Cause:** DuckDB's binder returns a `WITH` table before it looks at the clause.
- **Fix:** `0A000`, which says where `AT` belongs (with-table-at-a-version.patch). Such a table has no versions, and its
  name often hides a table's, so the request is ambiguous.
- **Test:** `test_a_with_table_is_not_read_at_a_version` in tests/integration/queries/test_view_meaning.py.
