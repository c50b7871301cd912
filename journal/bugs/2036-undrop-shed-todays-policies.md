# 2036. `UNDROP` of a replaced table shed today's policies

- **Found by** the tester of grants and policies, a model.
- **Shown:** a table was rebuilt and then protected. Undoing the rebuild opened every row, and the past too.
- **Cause:** an undropped table had the grants of its last heir, but its own old policies.
- **Fix:** it gets the heir's policies, as a clone of its past does. The commit gets `40001` if those have changed.
- **Test:** `test_an_undropped_table_gets_todays_policies` and the next in
  tests/integration/access/test_policy_lineage.py.
- **Cost:** `UNDROP` gets `2BP01` if a policy of the heir needs a column that the old table lacks.
