# 87. A view read a table of another schema

- **Found by** the tester of writes and versions, a model.
- **Shown:** Under `SUMMARIZE`, in `table_changes` and `query_table`, as `varve.sales`, and in a subquery that `GROUP
  BY` repeats.
- **Cause:** Schemas were written into the text, and only before plain names.
- **Fix:** The binder asks the view's record (bug 86) for the schema of every name that it looks up.
- **Earlier releases' views** read the one schema that had the name when they were made (bug 86). Of several, the
  maker's search path decided, and nothing stored tells it. The stored bytes are the same for histories that
  read different tables, so such a view is ambiguous, and gets `42P09`.
- **Wrong guess:** taking `public` or the view's own schema, if only one of them fitted. A view that was made under a
  third schema's search path then read the wrong table.
- **Cost:** such a view in `public`, beside a staging table of the same name, must be replaced after the upgrade, and
  its past cannot be read.
- **Test:** `test_a_view_reads_the_table_that_its_query_read` in tests/integration/queries/test_view_meaning.py.
  The refusal is in tests/stored_formats/test_stored_views.py.
