# 7366: `files_total` counts a file once for each scan (open)

- **Found by** a developer, a model, who saw 3 for a table of one file. That query was not recorded.
- **How it showed** again. A query with three subqueries on one such table has `files_total` of 3. Eight other shapes gave 1, among them a
  self-join, `ROLLUP` and two distinct counts. So the first query may have had another cause.
- **Cause.** `sys.queries` adds up the counters of a query's scans, where the manual says "the files of its tables".
- **Tried.** No fix.
- **Test.** tests/integration/queries/test_counted_files.py is expected to fail.
