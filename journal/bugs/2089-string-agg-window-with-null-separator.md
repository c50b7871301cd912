# `string_agg` as a window was NULL with a NULL separator

- **Found by** the tester of reports, a model.
- **Shown:** `string_agg(name, NULL) OVER (ORDER BY id)` gave NULLs.
- **Cause:** its rule matched only the plain call.
- **Fix:** `AsAggregateCall` matches both forms.
- **Test:** tests/dialect/cases/clauses.sql.
- **Cost:** none.
