# `list_resize` ended a node

- **Found by** the fixer of the engine, a model, in DuckDB's later fixes that have no test.
- **Shown:** resizing four lists to 2^62 elements ended the coordinator, or each worker that ran it.
- **Cause:** the sum of the sizes wrapped around to 0, so nothing was reserved.
- **Fix:** each size is capped just above the largest vector, so the sum is refused
  (`zz-resized-lists-do-not-wrap-around.patch`). 2,428 calls of scalar functions with extreme integers on four rows showed no
  other such function.
- **Test:** tests/answers/rare_faults.sql.
