# 319. JDBC's autosaves crowded out a user's savepoint

- **Found by** a developer of clients, a model, from a lead. It is the rest of bug 282.
- **Shown:** after 1,000 statements under `autosave=always`, `setSavepoint()` got `54000`.
- **Cause:** at the limit, a new savepoint could only replace one of its own name.
- **Fix:** the most repeated name forgets its oldest, whatever the new one is called.
- **Test:** `autosave` in tests/clients/JdbcChecks.java, and `test_only_the_most_repeated_name_forgets` in
  tests/integration/sessions/test_savepoints.py.
