# 7451: a write to a dropped column is missed (open)

- **Found by** the tester of publications, a model.
- **How it shows.** One commit wrote a value to a column that the other side had dropped, and took the same value from another row.
  `PUBLISH` dropped the write without `40001`.
- **Cause.** The column's values were netted alone, or only among rows that were otherwise equal.
- **Tried.** Nothing yet.
- **Test.** `test_a_write_to_a_dropped_column_counts_though_its_value_went_elsewhere` in test_published_transactions.py is expected to fail.
