# 7026: A column that was named like a hidden one ended the coordinator

- **Found by** the tester of writes, a model.
- **How it showed.** With a column `"#1fffffff"`, `PUBLISH` broke an invariant. With `"#20000001"`, a bare `numeric` lost its places.
- **Cause.** DuckDB's Parquet writer takes field IDs from a map by name, so the hidden column got the ID of the user's.
- **Fix.** `NamesInFile` gives each column of a file a name of its own, by position. Readers go by IDs alone. The query whose empty result
  ended the process is gone.
- **Test.** `test_a_column_may_have_the_name_of_a_hidden_one` in test_publish.py.
