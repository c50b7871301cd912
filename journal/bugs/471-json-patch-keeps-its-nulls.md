# 471. json_merge_patch kept the nulls of its patch

- **Found by** a tester, a model, from public reports.
- **Shown:** whenever the target was no object.
- **Cause:** a shortcut returned the patch as it was.
- **Fix:** json-patch-drops-its-nulls.patch.
- **Test:** tests/answers/json_keys.sql.
