# 2044. Whether a query failed told a hidden value

- **Found by** the reader of the journal, a model, from [1265](1265-pruning-tells-of-hidden-values.md).
- **Shown:** a join that fails on the user's own table was reached only if a protected file survived pruning. 130
  queries spelled a hidden text.
- **Cause:** files were pruned, and plans made, by the statistics of all rows.
- **Fix:** a table under a rule gives no bounds or distinct counts. The policy alone still prunes, and says which files
  are wholly open; only those are pruned by the query's conditions. If any other file remains, the scan has
  `has_hidden_rows`: its own filters move above it, and no key, join filter, top-N or cut of a summary may choose files,
  row groups or pieces of a copy.
- **Test:** `test_hidden_values_change_neither_outcomes_nor_the_files_that_are_read` in
  tests/integration/access/test_hidden_rows.py, and the test of 1265.
- **Left:** the number of rows in the files that the policy leaves still guides estimates.
- **Cost:** a bound user's conditions no longer skip files, row groups or pieces of copies that also have hidden rows.
  On 3 cores of a busy machine, `python -m bench.retail.policies` with 5 million lines and the set-up gave 1.15 times
  the CPU of a `WHERE` for stores and 1.22 for suppliers in its third round of 1,000 tiles; 0.3.0 gave 1.05 and 1.17.
  The bad case is a policy that every file mixes: one day of 10 million rows in 50 files, sorted by day, read all 50 in
  place of one, and took 0.70 ms of the worker in place of 0.12. That grows with the table.
