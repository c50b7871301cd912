# 7028. A sorted copy's build ran a user's view as the administrator

- **Found by** the tester of access, a model.
- **Shown:** a user without any grant put a view in the place of a looked-up table, and read three salaries from the
  order of her own rows. 0.4.0 has it too.
- **Cause:** `FreezeMapping` wrote SQL with the look-ups' names, and ran it with all rights.
- **Fix:** the build requires a table, and reads its files as a probe does, so its query has no name that a user chose.
  Parts that an earlier release built by look-ups serve no ordinary user, and are built again.
- **Cost:** see [the rule of derived files' rights](../derived-rights.md).
- **Test:** `test_a_build_never_runs_a_view_that_has_taken_a_look_ups_name` in
  tests/integration/access/test_derived_rights.py, and the sample `ranked` in tests/stored_formats.
