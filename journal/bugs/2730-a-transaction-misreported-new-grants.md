# 2730. A transaction misreported the grants on its new tables

- **Found** by the tester of access, a model.
- **Shown:** before the commit, `has_table_privilege` was true for everyone, and the catalogs listed no grant.
- **Cause:** a table without an ID counted as administered by whoever was asked about, and its grants were not in the
  snapshot.
- **Fix:** its staged definition carries them, and questions about a user go by `Rights::Held`.
- **Test:** `test_a_transaction_sees_the_grants_on_its_new_table` in tests/integration/access/test_privileges.py.
