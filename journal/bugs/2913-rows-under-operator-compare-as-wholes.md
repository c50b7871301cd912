# 2913. Rows under `OPERATOR(pg_catalog.=)` in a `CASE` compared as wholes

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** a NULL field equalled another, after the fix of bug 2091.
- **Cause:** that comparison had no place in the text, by which the test of `CASE x WHEN y` is known.
- **Fix:** it keeps its place.
- **Test:** tests/dialect/cases/rare_spellings.sql.
