# 2910. `COLLATE "C"` refused every regular expression beyond ASCII

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `s COLLATE "C" ~ '[^ -~]'` got `0A000` after the fix of bug 2091.
- **Cause:** the guard did not look at the pattern.
- **Fix:** it applies only to a pattern that is computed, names a class or ignores case.
- **Test:** tests/dialect/cases/rare_spellings.sql.
