# 2802. A restored database answered for earlier versions

- **Found** as a lead by an earlier tester or fixer, and repeated by the fixer of access, both models.
- **Shown:** a table that had not changed since gave its rows, rightly, where `72000` is promised.
- **Cause:** only retention refused, and a table's present never expires.
- **Fix:** `varve restore` records the first version, below which no table is read.
- **Cost:** a field in format 4.
- **Test:** `test_a_backup_taken_under_writes_restores_one_version` in tests/integration/store/test_backup.py.
