# 2721. A role that a policy named with a cast could be dropped

- **Found** by the tester of access, a model.
- **Shown:** under `NOT pg_has_role(CURRENT_USER, 'temps'::name, 'MEMBER')`, a new role of that name opened every row.
  So it did with `to_regrole`, and through a view.
- **Cause:** the fix of 2524 took only a bare constant, and only in the condition itself.
- **Fix:** a quoted name counts through any casts and `to_regrole`. Views record their roles too. Such a role can still
  be dropped, and a policy that reads the view then gets `42704`.
- **Test:** `test_a_condition_keeps_the_role_that_it_names` and its neighbour in
  tests/integration/access/test_policy_meaning.py.
