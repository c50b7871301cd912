# 3963. Collection opens a dropped table's past

- **Found by** a tester of the fixes of access, a model, in one random history. It was repeated by the auditor of open bugs, a model.
- **Shown:** `new` was swapped in for `sales` and dropped, and the first table got its name back. A protected table was made as `new`, and both were
  dropped. The first table's past gets `42501`, by point 4 of the manual's rule. If the table between had expired by then, it gives all rows.
- **Weight:** 0.3.0 gives the rows in both cases, and no policy was ever on them or on their name. So this history breaks only the newer
  rule. Bug 3700 notes the same cause for other successors.
- **Cause,** by that note: a table that collection has forgotten no longer ties its names together.
- **Fix:** none was tried.
- **Test:** `test_a_later_holder_counts_though_the_table_between_has_expired` in tests/integration/access/test_spare_names.py. It is
  expected to fail, but not strictly, since it does not know when the table has been forgotten.
