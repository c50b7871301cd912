# A table in another letter case hid one later on the search path

- **Found by** the fixer of the dialect, a model.
- **Shown:** with `"Notes"` in the first schema and `notes` in the second, `DELETE FROM notes` emptied the first.
- **Cause:** names of tables match in any letter case, and the first schema with a match wins.
- **Fix:** the binder and the transaction refuse such a name if a later schema has its exact spelling.
- **Test:** tests/dialect/cases/scopes.sql.
- **Cost:** a name in another case than its table's looks through the whole path.
