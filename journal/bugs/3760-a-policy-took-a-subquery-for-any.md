# 3760. A policy took a subquery of `unnest` for `ANY` of an array

- **Found by** the fixer of the dialect, a model, while looking for [bug 3660](3660-not-in-a-function-of-null.md) elsewhere.
- **Shown:** `USING ('a' NOT IN (SELECT unnest(tags)))` hid the rows whose `tags` are NULL. PostgreSQL shows them.
- **Cause:** a policy turns both forms into a test of the elements, which was unknown for a NULL array.
- **Fix:** in a written subquery, a NULL array counts as an empty one.
- **Test:** the conditions with `string_to_array` and `string_to_table` in tests/dialect/test_policies_as_in_postgres.py.
