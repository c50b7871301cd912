# 1261. A clone lost its policies to disabled ones

- **Found by** the reader of row policies, a model.
- **Shown:** after `CREATE OR REPLACE TABLE u CLONE t`, users saw all rows of `t`, if `u` had had policies that were not
  enabled.
- **Cause:** a replaced or restored table always kept its own.
- **Fix:** those of the source count if only they are enabled.
- **Of the same kind:** a clone of a past version missed the policies that its own transaction had made.
- **Test:** `test_policies_outlast` and `test_a_clone_of_the_past_gets_the_policies_of_its_transaction` in
  tests/integration/access/test_policies.py.
