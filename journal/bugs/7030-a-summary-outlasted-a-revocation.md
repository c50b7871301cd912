# 7030. A user's summary went on showing a table after her grant was revoked

- **Found by** the tester of versions, a model.
- **Shown:** `row_count` in `sys.derived` gave her a salary that was set after the `REVOKE`. 0.4.0 has it too.
- **Cause:** rights on the look-ups were checked only at the declaration, and a clone inherits its source's.
- **Fix:** [the rule of derived files' rights](../derived-rights.md).
- **Test:** `test_derived_files_exist_for_a_user_only_while_she_may_read_their_look_ups` and the twins in
  tests/integration/access/test_derived_rights.py.
