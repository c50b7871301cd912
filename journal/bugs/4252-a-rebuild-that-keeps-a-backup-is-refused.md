# 4252. A rebuild that drops a protected backup is refused

- **Found by** the tester of restores and pasts, a model. The second fix of [3511](3511-a-published-name-passes-for-a-spare-one.md) caused it, and 0.3.0 does not have it.
- **Shown:** after `DISABLE ROW LEVEL SECURITY` on `sales`, the transaction `DROP sales_old; sales TO sales_old; sales_new TO sales` gets `55000`
  each time. So does that of an open table which shares its backup's name with a protected one.
- **Cause:** `CheckProtectedNames` frees a spare name only once its table's drop has been committed.
- **Considered,** not built: letting a table pass that was protected when it got its name, and has been opened since. With other names, that
  is a staged table which was opened for a load, and then replaces the protected `sales` in the way of 3511. It would not help a shared
  name either. The refusal changes nothing and says what to do, so it is the lesser harm.
- **Test:** `test_a_table_that_was_opened_on_purpose_takes_its_backup_s_name` in
  tests/integration/access/test_spare_names.py, whose second case is expected to fail.
- **Status:** The refusal is now the documented rule of [families of names](../families-of-names.md).
