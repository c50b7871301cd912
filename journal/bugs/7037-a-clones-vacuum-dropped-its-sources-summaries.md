# 7037. A reader's `VACUUM` of her clone dropped its source's summaries

- **Found by** the tester of access, a model.
- **Shown:** the source lost the state that served its past, and at times today's.
- **Cause:** `StaleParts` took every part of each definition that the erased table claims.
- **Fix:** it leaves the states of other live tables, and a copy's parts that an older live table uses. The report lists
  such a table as related, and its own `VACUUM` drops them.
- **Test:** `test_a_readers_vacuum_of_her_clone_leaves_the_sources_summary` in
  tests/integration/access/test_derived_rights.py.
