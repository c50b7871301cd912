# 4101. A drop discards its transaction's policies

- **Found by** the fixer of bug 3962, a model, in one of 135 random histories.
- **Shown:** one transaction protected `sales` and dropped it. Its past gave all rows. If the policy commits first, it binds.
- **Cause:** a dropped table's past goes by its last committed definition (`Remains`).
- **Fix:** [a patch](../policies-at-a-drop.patch) passes the test, but for a dropped policy with a subquery. It is not applied: it changes
  what a commit does, and has had neither the full tests nor an independent try. The options at the drop are stored, but their policies may name columns and sources that no
  version has, and `CASCADE` may have removed some. So they cannot simply take the others' place.
- **Test:** `test_a_policy_from_just_before_the_drop_governs_the_past` in tests/integration/access/test_rebuilds_and_drops.py, whose
  second case is expected to fail.
