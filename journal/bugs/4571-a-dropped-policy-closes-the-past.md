# 4571. A policy that is dropped with its table closes that table's past

- **Found by** the tester of the fixes to tables' succession, a model. It follows from the fix of 4101, and stays as that fix's cost.
- **Shown:** one transaction ran `DROP POLICY` and `DROP TABLE`. The next made the table again with the same condition. A bound user then got `42501` for the
  past, which 0.3.0 showed her. So it was within one transaction, if the new policy had another name.
- **Cause:** a dropped table keeps its last policies, now also those from the transaction of its drop. Here it has none left that opens a row.
- **Why it stays:** with the `DROP POLICY` in a commit of its own, 0.3.0 closes that past too. To guess that the drop was not meant would bring back the leak of 4101.
  The manual has the rule, and the changelog the step.
- **Test:** none of its own. Those of 4101 and 4540 have both sides of the rule.
