# 4441. A WITH name in another letter case hides a copy from ONLY_NEW

- **Found by** the tester of the operator's tools, a model, while trying the fix of bug 4251, which caused it.
- **Shown:** after a restore, `WITH kept AS (VALUES ...) INSERT INTO t SELECT ... FROM "Kept"` put undone rows back, and `ONLY_NEW` then
  doubled them. So it did after `FROM (SUMMARIZE kept)` and `histogram_values(kept, n)`.
- **Cause:** `MayReadTables` matched names without regard to case, which `postgres` does not. Its visitor also missed a few places.
- **Fix:** a `WITH` query hides a table's name only if both are spelled alike. `Walk`, which misses no place, looks for tables. `SUMMARIZE`
  and the like count as readers, as do DuckDB's two table macros that take a table.
- **Test:** three cases of `test_undone_rows_that_were_put_back_are_in_doubt` in tests/integration/loads/test_records_of_replaced_tables.py.
