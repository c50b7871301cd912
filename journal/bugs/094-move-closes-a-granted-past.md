# 94. A move between granted schemas closed the past's dropped columns

- **Found by** the tester of known issues, a model.
- **Shown:** `SELECT *` of a past version without a column.
- **Cause:** only the grant on today's schema counted, and only for versions in which the table was there.
- **Fix:** if today's schema is granted, each version counts by the grant on the schema that held it. So a column that
  was dropped in a closed schema stays closed after a move to an open one.
- **Test:** `test_a_move_keeps_open_the_columns_that_a_granted_schema_held` in tests/integration/access/test_past_rights.py.
