# 91. One view broke `SHOW TABLES` for everyone

- **Found by** the tester of writes and versions, a model.
- **Shown:** After `CREATE VIEW a AS SELECT a FROM 'sales'`, listings and unknown tables got `42601`.
- **Cause:** The edited text no longer parsed, and listing a schema parsed every view.
- **Fix:** The text is stored unedited (bug 86), and parsed only when the view is read.
- **Test:** The last two queries of `BY_POSITION` in tests/integration/queries/test_view_meaning.py.
