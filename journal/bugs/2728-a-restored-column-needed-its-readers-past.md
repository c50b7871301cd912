# 2728. A policy found a restored column only through its own table's past

- **Found** by the tester of access, a model.
- **Shown:** a policy stayed at `42703` after `RESTORE` of its look-up table, if the protected table had a shorter
  retention.
- **Cause:** a tie forgot which column it had lost, and the fixes of 2240 and 2243 searched earlier definitions for
  that.
- **Fix:** the tie keeps the lost column's origin, and that search is gone.
- **Cost:** a field in format 4.
- **Test:** `test_a_policy_finds_a_restored_column_without_its_own_tables_past` in
  tests/integration/access/test_policy_lineage.py.
