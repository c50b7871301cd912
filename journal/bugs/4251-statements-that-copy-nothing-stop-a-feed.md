# 4251. Statements that copy nothing stop a restored table's feed

- **Found by** the tester of restores and pasts, a model, while trying the fix of bugs 3900 and 3941, which caused it.
- **Shown:** after a restore, a `MERGE` that only deletes or updates, or `WITH v AS (VALUES ...) INSERT`, made `ONLY_NEW` get `55000` for the
  undone objects. 0.3.0 loads them.
- **Cause:** `MayReadTables` counted every `MERGE` whose source has a name, and took a `WITH` query's name for a table's.
- **Fix:** a `MERGE` without `INSERT` adds no row, so it counts no more than `UPDATE` and `DELETE` do. The queries of the outermost `WITH` are judged by
  what they read. Each hides a table's name only from what follows it, so `WITH kept AS (FROM kept)` is still a copy.
- **Second fix,** for a nested or recursive `WITH`: a name that no table or view on the search path has cannot mean one, so it counts as no
  copy wherever it stands. With `AT` it always counts, since a dropped table may have had it.
- **Not chosen:** following each name's scope. Where DuckDB's binder has no binding for a `WITH` query, it falls back on the table of that name.
  So scopes that are right by SQL could still hide a copy, and double rows in silence.
- **Still open** if such a `WITH` query has the name of a table or view.
- **Tests,** in tests/integration/loads/test_records_of_replaced_tables.py: `test_new_rows_do_not_stop_the_reload_of_what_a_restore_undid`, and
  `test_undone_rows_that_were_put_back_are_in_doubt` for what must stay refused. The second fix, and the open part as expected to fail,
  are in `test_an_undone_load_can_wait_while_nothing_is_copied`.
- **Closed** by the rule of [lapsed objects](../lapsed-objects.md). `MayReadTables` is gone, since every write now counts alike.
