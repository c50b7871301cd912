# 7453: the search for conflicts runs out of memory (open)

- **Found by** the tester of publications, a model.
- **How it shows.** With a coordinator of 1 GB, `PUBLISH` gets `53200` for 3 rows of 1,400 columns, or 3 million rewritten rows with one in doubt.
  Release 0.5.0 publishes both.
- **Cause.** By reading, `ChangedRowsOf` stacks a grouping, two windows and an intersection over all columns. Digests of rows would be smaller.
- **Tried.** Nothing yet.
- **Test.** `test_three_wide_rows_in_doubt_are_published` in test_published_wide_rows.py is expected to fail.
