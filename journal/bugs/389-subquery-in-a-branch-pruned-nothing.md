# 389. A scalar subquery in a branch pruned no files

- **Found by** a tester, a model. It came from the fix of [bug 337](337-subqueries-in-branches-not-taken.md).
- **Shown:** `WHERE d = coalesce($1, (SELECT d FROM cfg))` with NULL read 10 of 10 files, and before that fix 1.
- **Cause:** the check for a second row moved into the filter, whose comparison was then no longer with a plain value.
- **Fix:** the check stays in the subquery if constants lead every row to its branch (when-guards-its-subqueries.patch).
- **Test:** `test_files_are_skipped_by_a_subquery_in_a_branch_that_every_row_takes`.
