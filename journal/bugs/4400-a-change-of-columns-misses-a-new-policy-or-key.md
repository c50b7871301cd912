# 4400. A change of columns misses a new policy or key

- **Found by** the tester who checks the record of clients' requests, a model.
- **Shown:** a transaction dropped a column, another commit made a policy on it, and both committed. Every bound user then got `42501`.
  `DROP NOT NULL` beside a new primary key removed that key without a word. 0.3.0 has both.
- **Cause:** only the coordinator looked for policies and keys that need a column, in its snapshot.
- **Fix:** the commit looks again, and gets `40001` if one needs what it takes away. Other new policies and keys are no conflict.
  Writes that were logged before keep their outcome.
- **Test:** `test_a_change_of_columns_conflicts_with_a_new_policy_or_key_that_needs_them` in tests/integration/access/test_races_of_definitions.py.
