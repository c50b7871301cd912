# 350. `RESET ALL` dropped the connection string's `request_id`

- **Found by** the tester of connectors, a model.
- **Shown:** asyncpg's pool sends it at each release, so a write ran without its ID, and its repeat doubled the rows.
- **Cause:** the ID is kept apart from the other settings, and every reset emptied it.
- **Fix:** a reset goes back to the connection's ID, until a commit has used that.
- **Test:** `test_a_reset_goes_back_to_the_connections_id_until_that_is_used` in tests/integration/sessions/test_request_ids.py.
