# 2528. The rule for swaps ended with the old table's retention

- **Found by** the tester of the fixes to policies, a model.
- **Shown:** with `retention = 0`, a rename into a dropped protected table's name passed a few seconds later.
- **Cause:** the rule needed a kept version of that table.
- **Fix:** the record of who had a name notes whether the table was protected when it gave the name up. The last 10,000
  such records outlast their tables.
- **Test:** `test_a_name_stays_protected_once_its_table_is_collected` in
  tests/integration/access/test_policy_lineage.py.
