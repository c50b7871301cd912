# 3883. A name loses its undropped table's loads

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** a table was renamed and replaced. The replacement was renamed, and the table undropped. It loaded an object,
  and a copy took its first name, where `ONLY_NEW` doubled the rows. 0.3.0 doubles them; a build from before the fix of bug
  3514 refused. After an upgrade, rows are also doubled if they are a copy of what 0.3.0 undid by a restore, or loaded into
  a renamed table's replacement.
- **Cause,** by reading: `EarlierTables::SeenBy` stops following a name when any table is renamed from it.
  `EarlierTablesAtUpgrade` knows neither restores nor the records of tables that go on.
- **Fix:** after an `UNDROP`, each name that ever followed that name follows it again.
- **Second fix,** for a table that 0.3.0 renamed and replaced: the upgrade also tells former names the records of tables that go on, as each later
  load does. For that release's restores, see bug 3900.
- **Tests:** `test_an_object_whose_rows_the_table_has_is_refused` in
  tests/integration/loads/test_records_of_replaced_tables.py, and
  `test_a_name_keeps_the_loads_of_a_table_that_was_renamed_and_replaced_before_the_upgrade` in tests/stored_formats/test_old_requests.py, on a
  sample that 0.3.0's program stored.
