# 3663. A later error in its pipeline undid `DISCARD ALL`

- **Found by** the tester of drivers, a model.
- **Shown:** the earlier client's settings, such as `app.tenant`, came back. 0.3.0 has it too.
- **Cause:** it reset them inside the implicit transaction.
- **Fix:** it commits the settings at once.
- **Not taken:** refusing it after another statement, as PostgreSQL does, which would break programs that work.
- **Test:** `test_discard_all_outlasts_the_rest_of_its_pipeline` in tests/differential/test_sent_by_drivers.py.
