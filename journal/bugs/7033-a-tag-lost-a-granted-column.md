# 7033. After expiry, a tag lost a column that its reader was granted

- **Found by** the tester of access, a model, and the tester of the operator's tools, a model.
- **Shown:** `SELECT *` at a tag lost a column without an error, once the versions between the tag and the column's drop
  had gone.
- **Cause:** a grant opens a column if the table had it at or after the grant, and only kept definitions could tell
  that. A dropped table's column grants needed its last version.
- **Fix:** when it collects a definition, a table remembers the last version in which it had each column that it then
  lost, by schema. It does so only for the columns of pinned or tagged versions. Column grants, their revocation and
  `sys.grants` go by the dropped table's remains.
- **Not covered:** what 0.5.0 has collected already is unknown, so such a column stays closed below `ADMIN`.
- **Cost:** one entry in the checkpoint for each such column.
- **Test:** `test_a_tag_keeps_just_the_columns_that_the_table_had_since_her_grant` and the random histories in
  tests/integration/access/test_rights_on_tags.py.
