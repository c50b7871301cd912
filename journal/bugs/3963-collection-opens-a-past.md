# 3963. Collection opens a dropped table's past

- **Found by** a tester of the fixes of access, a model, in one random history. It was repeated by the auditor of open bugs, a model.
- **Shown:** `new` was swapped in for `sales` and dropped, and the first table got its name back. A protected table was made as `new`, and both were
  dropped. The first table's past gets `42501`, by point 4 of the manual's rule. If the table between had expired by then, it gives all rows.
- **Weight:** 0.3.0 gives the rows in both cases, and no policy was ever on them or on their name. So this history breaks only the newer
  rule. Bug 3700 notes the same cause for other successors.
- **Cause:** collection skipped a dropped holder if the next one had those of its names that were taken again. That lost a name which was
  still free, the holders between the two, and how each came by the name. It also forgot a table's repeated names too early.
- **First try:** counting free names, and asking the same of the holder before. That mended this history, but a new test, which runs
  random histories with and without collection, still lost a policy in 90 of 1,000.
- **Fix:** collection skips only the middle of three dropped holders that had the same names in the same order. A repeated name goes only once
  no version that is kept under a former name is as old. The test then lost none.
- **Cost:** more definitions of expired tables stay, for as long as an earlier holder of their name is kept. That widens
  [4100](4100-expired-tables-pile-up-behind-a-live-one.md).
- **Not covered:** beyond 10,000 expired names the catalog forgets the oldest, and whatever gets one of them is new.
- **Tests:** tests/unit/catalog/collected_successors_test.cpp, and `test_a_later_holder_counts_though_the_table_between_has_expired` in
  tests/integration/access/test_spare_names.py, which now waits for collection.
- **Status:** Fixed by [families of names](../families-of-names.md), which keep a name while a table from its time is kept.
