# 2523. A policy of 0.3.0 with a quoted time conflicted with any grant

- **Found by** the tester of the fixes to policies, a model.
- **Shown:** a bound user's commit got `40001` after an unrelated `GRANT`. The fixes of 2035 and 2038 caused it.
- **Cause:** the database's zone is kept with the users, so asking for it counted as asking about rights.
- **Fix:** the zone is handed to the evaluation as a setting, and is part of a kept test's key.
- **Test:** `test_a_quoted_time_asks_about_no_rights` in tests/stored_formats/test_stored_policies.py.
