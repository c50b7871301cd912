# 7241: `PUBLISH` refuses a row that a rewrite has only carried (open)

- **Found by** the developer of the fix of [7080](7080-publish-misses-a-shifted-row.md), a model. That fix causes it.
- **How it shows.** An update rewrites a file, and leaves some of the rows that it matched as they were. The other side changes another
  row of that load and file, and `PUBLISH` gets `40001`. Nothing is lost.
- **Cause.** Such files cannot be told from those of a shift.
- **Tried.** A unique column whose values the commit had kept cleared the doubt, and lost data ([7161](7161-a-permuted-column-hides-a-conflict.md)).
  Now the columns that the commit did not assign clear it, which covers most tables. [The design](../conflicts-of-a-publication.md)
  has the other options. The whole fix is for a rewrite to count the rows that it leaves as they were.
- **Test.** `test_nor_is_one_that_only_the_assigned_column_tells_from_others` in test_publish.py is expected to fail.
