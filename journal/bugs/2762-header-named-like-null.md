# 2762. A text header could not name a column like its `NULL`

- **Found by** an earlier tester, a model, as a lead. The test then showed it.
- **Shown:** what `COPY TO` wrote with `HEADER, NULL 'nil'` got `42703`, for a column `nil`.
- **Cause:** the header was split as a row is.
- **Fix:** a header has no NULLs.
- **Test:** `test_a_header_may_name_a_column_like_null` in tests/integration/loads/test_odd_names_and_values.py.
