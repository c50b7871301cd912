# 2520. A temporary table took a policy's `regclass` inside an array

- **Found by** the tester of the fixes to policies, a model.
- **Shown:** `'{gate}'::regclass[]` was still looked up in the reader's session after
  [2052](2052-temporary-table-took-a-regclass.md).
- **Cause:** only a bare literal was recorded.
- **Fix:** so is each element of a written array. Whatever else reaches the look-up without a schema, while a policy is
  evaluated, gets `42P09`.
- **Test:** `test_no_other_name_of_a_table_is_found_in_the_readers_session` in
  tests/integration/access/test_policy_meaning.py.
