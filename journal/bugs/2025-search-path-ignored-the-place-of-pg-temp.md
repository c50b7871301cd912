# 2025. `search_path` ignored the place of `pg_temp`

- **Found by** the tester of clients, a model.
- **Shown:** under `public, pg_temp` an `INSERT` went to a temporary namesake, and ended with the session. Under
  `pg_temp, public`, `CREATE TABLE` made a lasting table.
- **Cause:** the temporary schema was always put first, and new names passed over it.
- **Fix:** it stands where the path names it. A table, view or clone that the path puts there is run as if it named
  `pg_temp`. A `COPY` that would create its table there is refused.
- **Test:** `test_pg_temp_counts_where_the_search_path_has_it` and the next, in
  tests/integration/sessions/test_temporary_tables.py.
