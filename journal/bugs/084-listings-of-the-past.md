# 84. Listings under `as_of` failed, and named a stranger's temporary table

- **Found by** the testers of the log and of writes, both models.
- **Shown:** `72000` about another session's table, from `SHOW TABLES`, `information_schema`, `pg_class` and
  `sys.tables`.
- **Cause:** a listing read every table of the version, and threw at the first that had expired.
- **Fix:** it leaves those out. Only if no table is left does it get `72000`, without a name.
- **Test:** `test_lists_of_the_past_leave_out_expired_tables` in tests/integration/versions/test_expired_neighbours.py.
