# 2049. A column grant opened another column after `UNDROP` and `RESTORE`

- **Found by** the tester of grants and policies, a model.
- **Shown:** after two columns had swapped names and a restore undid that, a grant on one showed the other's past.
- **Cause:** `UNDROP` gives a new table ID, so the restore passed columns by name.
- **Fix:** grants go by origins, which `UNDROP` keeps. See [2047](2047-past-followed-columns-by-name.md).
- **Test:** `test_a_column_grant_opens_only_its_own_column` in tests/integration/access/test_policy_lineage.py.
