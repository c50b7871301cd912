# 81. Ended grants still opened the past, and nothing listed them

- **Found by** the tester of reuse and rights, a model.
- **Shown:** old rows after `CREATE OR REPLACE` had ended a grant on a column, or `DROP` and `CREATE` one on a table. A
  view dropped before a schema's grant was open too, as were closed tables' rows in `sys.history`.
- **Cause:** the grants stayed on the old table's ID, and `sys.grants` and `REVOKE` knew only live tables.
- **Fix:** a replacement takes all grants off the old table (bug 80). Those on a dropped table must stay for `UNDROP`,
  so they are listed, and `REVOKE` finds them by its last name. Once a new table has been made under that name, only
  `ADMIN` opens its past. Views and `sys.history` ask `Sight` too.
- **Test:** `test_grants_on_a_dropped_table_are_listed_and_can_be_revoked`, `test_a_grant_that_has_ended_opens_no_past`
  and `test_what_was_dropped_before_a_schemas_grant_is_in_no_list` in tests/integration/access/test_past_rights.py.
- **Changed test:** one case in test_users.py expected an ended grant on a column to open the past, against
  docs/security.md.
