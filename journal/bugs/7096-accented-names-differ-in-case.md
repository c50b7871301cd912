# An Iceberg column, or a struct's field, did not match if an accented letter differed in case

- **Found by** the tester of connectors, a model.
- **Shown:** "Änderung" got `42703` for the column `änderung`, or NULLs under `IGNORE_EXTRA_COLUMNS`.
- **Cause:** names were folded when a file was opened, and an Iceberg load replaced them afterwards. Fields were compared in five places, by ASCII alone.
- **Fix:** `FindName` in src/load/support/names.h decides for columns, folders and fields.
- **Cost:** a name is now sought in a list, once for each layout of files.
- **Test:** `test_a_column_matches_in_any_letter_case` in tests/iceberg/test_adopted_files.py, and `test_fields_match_in_any_letter_case` in
  tests/integration/loads/test_odd_names_and_values.py.
