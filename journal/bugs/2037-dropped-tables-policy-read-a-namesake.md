# 2037. A dropped table's policy read a user's namesake

- **Found by** the testers of policies and of the operator's tools, both models.
- **Shown:** after two drops, a bound user's own new table decided what she read of the past, and after `UNDROP`. In
  other orders the policy stayed broken.
- **Cause:** a tie is a name, which renames and drops rewrite only in live objects.
- **Fix:** a drop records each source's table ID and its columns' origins (`Remains`). A read follows them through the
  source's heirs to today's names, and `UNDROP` and clones go on through what their transaction has staged. A collected
  source stays as a stub while such a policy needs it. Ties to a dropped source also return to its last committed
  columns, which is what `UNDROP` brings back.
- **Test:** `test_a_dropped_tables_policy_reads_no_namesake` and
  `test_a_policy_keeps_its_columns_in_the_present_and_the_past` in tests/integration/access/test_policy_lineage.py.
- **Not taken:** rewriting dropped tables' ties at each rename. Older snapshots need the older names, and a dropped
  table has no versions.
