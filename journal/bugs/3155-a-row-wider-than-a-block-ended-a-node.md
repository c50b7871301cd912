# A row that is wider than a block ended a node

- **Found by** the fixer of the engine, a model, in DuckDB's later fixes that have no test.
- **Shown:** grouping by a struct of 16,900 texts ended a coordinator of 7 GB, and sorting it ran until its timeout. A small
  node ran out of memory first.
- **Cause:** no such row fits in a block of 256 KB, and the count of rows in a block is a divisor.
- **Fix:** it gets `0A000` (`zz-rows-fit-in-a-block.patch`).
- **What failed:** the refusal alone, since a grouping divides before it has any rows.
- **Test:** tests/integration/queries/test_wide_rows.py, with 2,500 aggregates, which need less memory.
