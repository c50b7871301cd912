# 4101. A drop discards its transaction's policies

- **Found by** the fixer of bug 3962, a model, in one of 135 random histories.
- **Shown:** one transaction protected `sales` and dropped it. Its past gave all rows. If the policy commits first, it binds. 0.3.0 has it too.
- **Cause:** a dropped table's past goes by its last committed definition (`Remains`).
- **Fix:** `Remains` gets the row security that the table had at its drop, if the transaction enabled it, made or altered a policy, or dropped a
  permissive one. Its columns are mapped to the committed ones, and its ties follow their sources to the end of the commit. Writes that
  were logged before keep their outcome (`kRules` is 6).
- **Kept as it was:** a transaction that only disables row security or drops restrictive policies opens nothing, since `UNDROP` brings back the
  column whose `CASCADE` may have taken them.
- **Cost:** a policy on a column that was never committed closes all rows, and the undropped table then has row security without policies.
- **Wrong guesses:** the first draft kept a dropped policy that had a subquery, for fear that `DROP TABLE ... CASCADE` had removed it. That
  removes only views. It also missed a source's columns that were renamed after the drop, so the policy read another column.
- **Tests:** `test_a_policy_from_just_before_the_drop_governs_the_past` and the next four in tests/integration/access/test_rebuilds_and_drops.py,
  and `ADropKeepsItsOwnRowSecurityUnlessAnEarlierReleaseLoggedIt` in tests/unit/catalog/lineage_test.cpp.
