# 7035. The report of `VACUUM` named a table that the user may not read

- **Found by** the tester of access, a model.
- **Shown:** a row said `it is a clone of "hr.layoffs_march"`.
- **Cause:** that name was printed without a check, and the others with a weaker one than that of `sys.history`.
- **Fix:** every other table's name passes `Visibility::OpensAnyVersion`.
- **Test:** `test_the_report_of_vacuum_names_only_what_she_may_read` in tests/integration/access/test_derived_rights.py.
