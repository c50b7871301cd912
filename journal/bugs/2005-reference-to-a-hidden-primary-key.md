# 2005. A foreign key to a hidden primary key ended the coordinator

- **Found by:** the tester of stress, a model.
- **Seen:** `CREATE TEMP TABLE ... REFERENCES customers` by a user with a grant on one other column.
- **Cause:** hiding columns left the keys, period and declarations that name them.
- **Fix:** hiding and dropping columns share `DropOptionsOfLostColumns`. The statement gets `42830`.
- **Test:** `test_a_hidden_primary_key_cannot_be_referenced` in tests/integration/derived/test_upkeep_apart.py.
- **Cost:** none.
