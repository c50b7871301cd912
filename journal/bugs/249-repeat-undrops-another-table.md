# 249. The repeat of a request with `UNDROP` acts out another table

- **Found by** the tester of transactions and the past, a model.
- **Shown:** its queries, and the temporary tables that it keeps, get the rows of the table that was dropped before. If
  there is none and a savepoint is open, it gets `42P01` each time. Nothing is committed twice.
- **Cause:** dropped tables are looked for in the present, where the first try has already brought its table back.
- **Fix:** a table records the version that brought it back, and `UNDROP` looks at the version that its transaction
  reads. For an earlier release's `UNDROP`, that version is taken from the next table with the same columns.
- **Cost:** an `UNDROP` inside `BEGIN` that loses a race for its table now gets `40001`, where it took the one before.
- **Test:** `test_a_repeat_undrops_the_table_that_its_first_try_did` in tests/integration/sessions/test_request_ids.py.
