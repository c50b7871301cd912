# 42. Ended sessions used up the limit of 100,000 tables

- **Found by** the testers of writes and of the log, models.
- **Shown:** after 10 sessions with a temporary table had ended, 10 fewer tables fitted.
- **Cause:** the session's hidden schema had the default retention.
- **Fix:** it has a retention of 0, like its tables.
- **Test:** `test_nothing_of_an_ended_session_stays_in_retention` in tests/integration/writes/test_table_options.py.
