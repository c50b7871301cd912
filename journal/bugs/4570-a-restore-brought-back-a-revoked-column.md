# 4570. A restore past an `UNDROP` brought back the grant of a revoked column

- **Found by** the tester of the fixes to tables' succession, a model. The fix of [4051](4051-a-restore-past-an-undrop-ends-column-grants.md) caused it, and no release had it.
- **Shown:** one transaction undropped a table, dropped `salary` and added it again. After `REVOKE SELECT (salary)` and a `RESTORE` to before the drop, the user
  read the old salaries. So she did if the column had been renamed before the table's drop.
- **Cause:** `REVOKE` finds a dropped column by the names that the table's own ID has committed, and `UNDROP` gives a new ID. The fix of 4051 ended the grants of
  only those returning columns that the `UNDROP` had lacked.
- **Fix:** the exception is gone. Past an `UNDROP`, no column returns with its grants, as in 0.3.0. Columns that stay keep theirs.
- **Test:** the two later cases with "revoked" of `test_a_restore_past_an_undrop_keeps_grants_on_columns`. Its case "column dropped" and past_model.py now expect
  the grant to end, which shows less, never more.
- **Cost:** such a grant must be given again, even if nobody revoked it.
