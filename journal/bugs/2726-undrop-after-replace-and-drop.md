# 2726. UNDROP left views broken if the dropping transaction had replaced the table

- **Found** by the tester of access, a model.
- **Shown:** views and policies that read the table stayed at `42P01`.
- **Cause:** their ties were pointed at the replacement, which never got an ID.
- **Fix:** they are pointed at the committed table that it succeeds, which is the one that `UNDROP` brings back.
- **Test:** three scripts of `test_a_policy_keeps_its_columns_in_the_present_and_the_past` in
  tests/integration/access/test_policy_lineage.py.
