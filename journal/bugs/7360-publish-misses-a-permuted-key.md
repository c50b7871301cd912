# 7360: `PUBLISH` misses a conflict if a unique column was permuted (open)

- **Found by** the developer of the fix of [7080](7080-publish-misses-a-shifted-row.md), a model, by reading. The manual's checker, a model, showed it.
- **How it showed.** A table has the rows `(1, 10)`, `(2, 10)` and `(3, 30)`. Its clone gets `SET id = id % 3 + 1`, and the table
  `DELETE ... WHERE id = 2`. Both have changed the second row, but `PUBLISH` succeeds, and leaves `(1, 30)` and `(3, 10)`.
- **Harm.** An acknowledged change lands on another row. The deleted row is back as number 3, and the first row, which nobody deleted, is gone.
  An `UPDATE` moves likewise. Here that is what the two statements give if the clone's runs first, but the manual promises `40001`.
  It takes rows of one load that are equal but for the permuted column.
- **Cause.** Rows are known by value. The clone still has a `(2, 10)`, and each `id` went once and came once, so the column
  [passes for a key that the update kept](../conflicts-of-a-publication.md).
- **Tried.** `SET masks = always` does not avoid it, also if only 3 of 100 rows are updated. No fix was built. Dropping the rule about keys would
  bring back the refusals that it ended. A commit could instead record which columns its updates assigned.
- **Test.** `test_a_row_whose_unique_column_was_permuted_is_a_conflict` in test_publish.py is expected to fail.
