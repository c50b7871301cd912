# 2801. UNDROP gave two keys one name

- **Found** as a lead by an earlier tester or fixer, and repeated by the fixer of access, both models.
- **Shown:** after `UNDROP` or `SET SCHEMA`, `pg_indexes` had a name twice.
- **Cause:** only a new key's name was checked.
- **Fix:** a key that comes to a taken name by those gets a number. A refusal would stand in the way of a recovery.
- **Test:** `test_a_key_that_comes_to_a_taken_name_gets_a_number` in tests/integration/writes/test_declared_keys.py.
