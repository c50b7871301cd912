# 4251. Statements that copy nothing stop a restored table's feed

- **Found by** the tester of restores and pasts, a model, while trying the fix of bugs 3900 and 3941, which caused it.
- **Shown:** after a restore, a `MERGE` that only deletes or updates, or `WITH v AS (VALUES ...) INSERT`, made `ONLY_NEW` get `55000` for the
  undone objects. 0.3.0 loads them.
- **Cause:** `MayReadTables` counted every `MERGE` whose source has a name, and took a `WITH` query's name for a table's.
- **Fix:** a `MERGE` without `INSERT` adds no row, so it counts no more than `UPDATE` and `DELETE` do. The queries of the outermost `WITH` are judged by
  what they read. Each hides a table's name only from what follows it, so `WITH kept AS (FROM kept)` is still a copy.
- **Open** for a nested or recursive `WITH`. `WithScopes` knows those, but by offsets in the text. Whether these fit the tree of every write was not
  checked, and a wrong one would double rows in silence, so it was not tried.
- **Tests,** in tests/integration/loads/test_records_of_replaced_tables.py: `test_new_rows_do_not_stop_the_reload_of_what_a_restore_undid`, and
  `test_undone_rows_that_were_put_back_are_in_doubt` for what must stay refused. The open part is expected to fail in
  `test_an_undone_load_can_wait_while_nothing_is_copied`.
