# 274. An acknowledged `INSERT` was lost when the next savepoint failed

- **Found by** the testers of the record and of clients (as 281), both models.
- **Shown:** with a short pause of the store and a `statement_timeout`, JDBC with `autosave` committed all rows but the
  first. psqlODBC, on its defaults, reported two rows and a commit, and the table was empty.
- **Cause:** `SAVEPOINT` and `RELEASE` wrote the rows that wait in memory, and dropped them if that failed. Drivers
  ignore these commands' results, or roll back to the savepoint before.
- **Fix:** savepoints, `SET` and `SHOW` write nothing. A savepoint notes that rows wait before it; the next statement
  writes them first, and they stay if it cannot.
- **Considered:** copying the rows into each savepoint, which would keep all of a transaction's rows in memory.
- **Test:** `test_rows_before_a_savepoint_outlast_a_silent_store` in tests/integration/sessions/test_savepoints.py.
