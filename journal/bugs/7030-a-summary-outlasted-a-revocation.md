# 7030. A user's summary went on showing a table after her grant was revoked

- **Found by** the tester of versions, a model.
- **Shown:** `row_count` in `sys.derived` gave her a salary that was set after the `REVOKE`. 0.4.0 has it too.
- **Cause:** rights on the look-ups were checked only at the declaration, and a clone inherits its source's.
- **Fix:** [the rule of derived files' rights](../derived-rights.md).
- **Tests changed:** `test_derived_files_cross_no_policy` required each summary to serve a bound reader. It now requires
  that the one which looks up her protected table never does, and all others still do.
- **Test:** `test_derived_files_exist_for_a_user_only_while_she_may_read_their_look_ups` and the twins in
  tests/integration/access/test_derived_rights.py.
