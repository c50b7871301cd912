# 418. `coalesce($1, subquery)` pruned no files when the parameter was given

- **Found by** the tester of the fixes, a model. It is the rest of bug 389.
- **Shown:** `WHERE d = coalesce($1, (SELECT d FROM cfg))` with 5 read 10 of 10 files, and the last release 1.
- **Cause:** the subquery's check for a second row stood in the `COALESCE`, which was then no plain value.
- **Fix:** a `COALESCE` that constants decide is replaced by its value before its subqueries are planned
  (when-guards-its-subqueries.patch).
- **Test:** `test_files_are_skipped_by_a_subquery_in_a_branch_that_every_row_takes`.
