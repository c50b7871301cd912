# 93. `UNDROP` was refused within retention

- **Found by** the tester of writes, a model.
- **Shown:** `72000` after another table, even a temporary one, had had the name and expired; `42P01` for a table that
  one transaction renamed and dropped.
- **Cause:** the search stopped at the first forgotten binding of the name, and a name given and dropped at once had no
  binding.
- **Fix:** it takes the last dropped table in retention, by the name at its drop or before that transaction. Logged
  writes of earlier releases keep the old search.
- **Test:** `test_undrop_passes_over_expired_tables` and
  `test_a_table_that_one_transaction_renamed_and_dropped_comes_back` in tests/integration/versions/test_expired_neighbours.py.
