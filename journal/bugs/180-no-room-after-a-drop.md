# 180. At the bound on definitions, dropping the table makes no room

- **Found by** a tester of the fix for bug 1, a model.
- **Shown:** after `DROP TABLE` of the table that had filled the bound, all DDL got `54000` until its retention ended.
- **Cause:** a dropped table keeps its past, with the retention that it had, and that can no longer be shortened.
- **What failed:** allowing `UNDROP` with a shorter retention in one transaction. `UNDROP` makes a new table, so the
  dropped one's definitions would stay all the same.
- **Fix:** when a table with over 1 MB of definitions is dropped, its earlier ones share their unchanged columns and
  comments, in memory and in checkpoints. Its past stays readable.
- **Also:** shortening a retention was always allowed, so ever shorter ones got past the bound without end. They now
  have 16 MB to spare; beyond that only a retention of 0 is taken, which cannot be shortened again.
- **Considered:** sharing for live tables too. Readers of the past would copy each definition that they use, and some
  ask for all of a table's at once, so the bound would no longer bound them.
- **What remains:** definitions that share nothing, such as 500 dropped views of 1 MB, count until their retention ends.
- **Test:** tests/integration/queries/test_bound_on_definitions.py, and `ADroppedTableKeepsItsDefinitionsInLessRoom` in
  tests/unit/catalog/stored_size_test.cpp.
