# 2234. A temporary rejects table was shared by all sessions

- **Found by** the tester of clients, a model. `REJECTS_TABLE 'pg_temp.bad'`, in a session without temporary tables, made
  a schema that was literally named `pg_temp`. Its first user could read other users' rejected rows.
- **Cause:** a session's temporary schema got its name only for statements that were known to create a temporary table,
  and a load was not among them.
- **Fix:** it is, for its own table too. A schema of that literal name can no longer be staged.
- **Test:** `test_the_temporary_tables_that_a_load_makes_are_its_session_s_own` in
  tests/integration/loads/test_rejects.py.
