# 282. JDBC's `autosave` lost a row at the limit of savepoints

- **Found by** the tester of clients, a model.
- **Shown:** the 1,001st statement of a transaction got `54000`, and the 1,000th, which had succeeded, was missing after
  the commit.
- **Cause:** the driver sets the same savepoint before each statement and releases none. When that is refused, it rolls
  back to the one before.
- **Fix:** at the limit, a repeated name forgets its oldest savepoint. Only releasing all the later ones could reach
  that, and it then gets `3B001`.
- **Test:** `autosave` in tests/clients/JdbcChecks.java, and `test_a_repeated_name_forgets_its_oldest_at_the_limit` in
  tests/integration/sessions/test_savepoints.py.
