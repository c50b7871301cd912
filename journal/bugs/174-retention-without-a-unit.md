# 174. A retention without a unit meant seconds

- **Found by** the tester of writes, and again a tester of the fixes, models.
- **Shown:** 7 s after `SET (retention = 3)`, the table's past was gone.
- **Cause:** a bare number was read as seconds, which the manual never said.
- **Fix:** a duration other than 0 needs its unit, in options and in flags. `statement_timeout` keeps PostgreSQL's
  milliseconds.
- **Test:** the first two tests of tests/integration/writes/test_table_options.py.
- **With it,** from the same list of small bugs and with tests in that file: a `file_rows` past 2^63, `XX000` for a
  version that is not one value and for a write to a name that `search_path` gives to a system table, a changed table as
  its own clone, and a comma in a `cluster_by` column's name.
