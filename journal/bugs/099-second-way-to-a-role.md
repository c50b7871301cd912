# 99. A further grant of a role hid past columns

- **Found by** the tester of reuse and rights, a model.
- **Shown:** a past version lost a column when the user got directly a role that they had through another.
- **Cause:** a role was dated by the shortest way to it.
- **Fix:** it is dated by the oldest.
- **Test:** `test_a_role_counts_from_the_oldest_way_to_it` in tests/integration/access/test_past_rights.py.
