# An update of few rows that rewrites most of a table voids its summary (open)

- **Found by** the tester of limits, a model.
- **Shown:** on 12 million rows in one small file, each update of one row left the summary out of service until it was built anew.
- **Cause:** a step finds the changed rows by comparing files, and gives up if those have more rows than the table.
- **Tried:** nothing yet. The writer knows its changed rows, and could hand them to the step.
- **Test:** `test_an_update_of_few_rows_that_rewrites_the_table_needs_no_build` in tests/integration/derived/test_lagging_summaries.py,
  which is expected to fail.
