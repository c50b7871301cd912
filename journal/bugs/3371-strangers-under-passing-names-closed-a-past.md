# Strangers under a table's passing names closed its past

- **Found by** the tester of the fixes to access, a model.
- **Shown:** `42501` after a rename to the name under which the table was staged, to the first of two spare names, or to the spare name
  of a successor that was rebuilt as a view.
- **Cause:** the fix of bug 2971 knew only the table's last name.
- **Fix:** once a version's place is handed on, the free names that are taken later do not count for it. A view hands a place on too.
- **No bug:** `CREATE TABLE old` still makes the grants rest, as docs/security.md has said of a table's last name since before 0.3.0.
- **Test:** in tests/integration/access/test_spare_names.py.
