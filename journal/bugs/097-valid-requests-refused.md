# 97. Valid `table_changes` and clones were refused

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** `0A000` for a range with a replacement and a later `ADD COLUMN`; `42P01` for `CREATE OR REPLACE TABLE t
  CLONE t` after a change; `72000` for a missing table whose namesake had expired.
- **Cause:** the first is bug 78's. The clone looked for its source after dropping it. The search for a better message
  threw.
- **Fix:** a changed table that is replaced by its own clone stays as it is, and that search cannot fail.
- **Test:** the last two tests of tests/integration/versions/test_table_changes.py, and
  `test_a_missing_table_is_missing_though_its_namesake_has_expired` in tests/integration/versions/test_expired_neighbours.py.
