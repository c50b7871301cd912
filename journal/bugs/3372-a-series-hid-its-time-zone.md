# The arguments of a series hid a condition's time zone

- **Found by** the tester of the fixes to access, a model.
- **Shown:** the same words with `generate_series` of a day passed for the same condition in two zones, so a past showed hidden rows.
- **Cause:** binding folds a table function's arguments, so the fix of bug 2978 saw no time in the plan.
- **Fix:** the zone counts for any table function or limit, and for any text with `time` in it.
- **Test:** in tests/integration/access/test_spare_names.py.
