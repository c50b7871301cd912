# 7032. After expiry, a `REVOKE` missed a dropped table that a tag keeps

- **Found by** the tester of the operator's tools, a model.
- **Shown:** a table was tagged, replaced, moved and dropped. In a restored database, `REVOKE ALL ON ALL TABLES` of its
  first schema left the tag open.
- **Cause:** a table's names were taken from the kept definitions of the one that holds the grant.
- **Fix:** they come from the record of names, for the whole line of replaced tables. The name of a forgotten table
  passes to its heir.
- **Not covered:** a name that only a forgotten table had, if an earlier release forgot it, or beyond the 10,000 expired
  names that the catalog remembers. No version can be read under such a name.
- **Tests changed:** the model in tests/support/past_model.py now counts the names of the whole line too.
- **Test:** `test_a_revocation_reaches_a_dropped_table_by_any_name_of_its_line` and the random histories in
  tests/integration/access/test_rights_on_tags.py.
