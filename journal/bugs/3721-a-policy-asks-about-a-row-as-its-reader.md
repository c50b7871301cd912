# 3721. A policy looked up a row's names as its reader

- **Found by** the fixer of policies, a model, beside bug 3006.
- **Shown:** `pg_has_role(owner, 'staff', 'member')` gave `42704` for any owner but the reader. `pg_has_role(owner, 'member')`
  missed a revocation until the reader's transaction ended. The role `"Bob"` was taken for `bob`.
- **Cause:** what needs a row is computed in the reader's statement, which sees only her own roles, as of her snapshot. A role's
  name was folded even in quotes.
- **Fix:** such a term is wrapped in a call that gives it the policy's view of the catalog, with the newest users
  (src/sql/pg_catalog/policy_call.cpp). A role is found by its exact name first.
  That also mends a lambda with both a time and `pg_has_role`, which was sent to workers and got `42883` in another zone.
- **Cost:** each such term lists the catalog once for a statement.
- **Test:** `test_a_policy_asks_about_the_user_of_each_row` and the next in tests/integration/access/test_named_objects.py.
