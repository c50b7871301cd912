# 2124. `ONLY_NEW` doubled a table that was rebuilt in two steps

- **Found by** the tester of loads from the store, a model. `CREATE OR REPLACE TABLE` and an `INSERT` of the old rows
  lost the record. So did a rebuild by renaming.
- **Cause:** only `CREATE OR REPLACE ... AS` handed the record on.
- **Fix:** a table that takes a name gets the objects of the name's last table *in doubt*. Once a statement has given it
  other rows than those of its own recorded objects, `ONLY_NEW` refuses them. Bugs 2540 to 2542 mended the first form.
- **Not taken:** handing the record on in every case would drop the objects that arrived between a copy and its
  renaming. Refusing every table with rows but no record would stop feeds that began with a backfill.
- **Cost:** the doubts take as much room as the record that they come from.
- **Test:** `test_a_table_that_took_a_name_and_has_rows_must_be_told_what_it_has` in
  tests/integration/loads/test_only_new.py.
