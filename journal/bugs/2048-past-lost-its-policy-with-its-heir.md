# 2048. The past lost its policy when its heir expired

- **Found by** the tester of grants and policies, a model.
- **Shown:** a replaced table's past opened by itself once the dropped table that had replaced it left retention.
- **Cause:** the heir's policies went with its versions, and the old table's own stood in.
- **Fix:** a dropped table keeps its last definition for as long as it is anyone's last heir. If an earlier release has
  already collected it, the past needs `ADMIN`.
- **Test:** `test_the_record_outlasts_the_definitions_between_and_a_checkpoint` in
  tests/integration/access/test_policy_lineage.py.
