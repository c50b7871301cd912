# 2720. After a rebuild by renames, the past escaped today's policies and revocations

- **Found** by the tester of access, a model.
- **Shown:** after dbt's swap, a new policy or a `REVOKE` on `sales` left every row of `sales AT (...)` open.
- **Cause:** a swap makes no heir, so the dropped table kept its own last policies and grants. `REVOKE` knew it only by
  its last name, and `ON ALL TABLES` not at all.
- **Fix:** a dropped table is no more open than those that have taken its place under any of its names
  (`Fate::successors`). Its grants count only for their readers, and its past is closed to a user whom they bind by
  other conditions than its own. `REVOKE` finds it by each retained name, and by its schema.
- **Rejected:** applying the successor's policies. No record pairs the two tables' columns, so that would be a guess.
- **Cost:** after a policy changes, bound users get `42501` for versions before the last swap.
- **Test:** `test_todays_policies_close_the_past_of_a_rebuilt_table` and `test_a_revocation_reaches_a_dropped_table` in
  tests/integration/access/test_taken_names.py, and the model of random policies.
