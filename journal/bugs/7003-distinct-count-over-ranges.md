# A distinct count over a join by ranges was several times too high

- **Found by** the tester of kernels, a model. The tester of leads showed it for a summary's sets.
- **Shown:** 585,689 of 200,003 customers had bought during a promotion. It took an aggregate without `GROUP BY`, and sets of
  over 1 MB. It was new in 0.5.0.
- **Cause:** `LateJoins` told by an empty list of groups that it had not begun to move them. So the second condition of a
  `BETWEEN` took the first one's key for a final group. The sets were then routed by the day, and each partition counted a
  customer again.
- **Fix:** `IsRoutingKey` is given the final groups. `SpreadSets` also checks that every route is one of them before a count
  replaces a set, and fails the statement otherwise.
- **Cost:** see [the short cuts](../short-cuts.md#what-the-fixes-cost).
- **Test:** tests/integration/queries/test_range_counts.py.
