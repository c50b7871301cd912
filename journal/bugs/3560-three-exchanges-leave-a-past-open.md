# 3560. Three exchanges of names leave a past open

- **Found by** the tester of the last fixes, a model, in one of 373 sequences of renames, while trying the fix of bug 3510.
- **Shown:** the same two tables exchanged names three times by way of one passing name, and each rename committed alone.
  `staging` was dropped. A later policy on `sales` left all rows of the first version readable. With one exchange, one transaction
  for each, or a new passing name each time, that read gets `42501`. 0.3.0 leaks in all four cases.
- **Cause,** from the code: the older table returns to the passing name, so `Successions::Regain` erases its place `sales`, which
  only the next commit would fill.
- **Fix:** this was the third leak of one kind, so the rule was replaced. The record no longer erases or skips anything: it says who
  had each name next, however that table came by it. `Successors` starts from the name under which a version is read, and counts its
  later holders, by the first four points of "Later tables of the same name" in docs/security.md. `Regain`, `Fill`, `Since`, `MainPlace` and
  `IsPassing` are gone. Points 1 and 2 do not depend on how statements are grouped into commits.
- **Of the same kind,** and closed by it: a new policy missed the past if the old table had been replaced under its spare name, lived
  on as the staging table, or had been dropped in a commit before its namesake was created. A checkpoint of 0.3.0 took a table that one
  commit created and renamed for a new one, which did not count.
- **No bug:** after an exchange that keeps the staging table, `REVOKE ON sales` leaves that table's past readable. The user still has
  her grant on it, and a grant follows a rename. Closing that failed `test_a_grant_follows_its_table_and_not_its_name`.
- **Rejected:** counting only the name's present holder. A reader opens the past with a table of her own, and `old AT (...)` shows the rows
  that `sales AT (...)` hides. Counting every holder for ever: one failed rebuild would close the past for good.
- **The models:** tests/support/rebuild_model.py knows which names are published, and asks only that no row gets past today's rights and
  that rebuilds close nothing. It also goes on with eight histories that 0.3.0 began. Its exceptions are those of bugs 3516 and 3700.
  place_model.py, a copy of the old rule, gave way to name_model.py. That says which tables must close a past and which may, so the two
  older models now demand more refusals under the name that is read, and leave open some under a table's other names.
- **Cost:** more pasts are closed. Those before `DROP` and `CREATE` need the same policies. Where tables with different rights share a
  staging or spare name, each can close the other's past while that one's name is free, or while a protected one has the shared name.
- **Test:** in tests/integration/access: test_neighbours_of_late_fixes.py, test_exchanged_names.py and test_random_rebuilds.py. The sample
  `republished` in tests/stored_formats/test_stored_policies.py.
