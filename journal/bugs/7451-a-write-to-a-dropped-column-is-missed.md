# 7451: a write to a dropped column is missed

- **Found by** the tester of publications, a model.
- **How it showed.** One commit wrote a value to a column that the other side had dropped, and took the same value from another row.
  `PUBLISH` dropped the write without `40001`.
- **Cause.** The column's values were netted alone, or only among rows that were otherwise equal.
- **Fix.** A commit that may have assigned the column has written it, if it updated one of several rows that differ there and that its
  unassigned columns do not tell apart. This replaces the search among otherwise equal rows.
- **Cost.** A commit whose assigned columns are unknown, such as a publication, may count though it left the column alone. The model
  allows that refusal. It was not timed.
- **Test.** `test_a_write_to_a_dropped_column_counts_though_its_value_went_elsewhere` in test_published_transactions.py.
