# 4521. On a slow machine, fault runs under sanitizers counted too few queries

- **Found** by a failed run of CI, which took twice its usual time. Four of the six runs under sanitizers failed. Three had no breach, but 2 to 4
  queries with a dropped join where 5 are needed. Two of those also had no `MERGE`, or no `DELETE`. The fourth had bug 4520, one connection
  that took over 5 s, and too few reads of chosen files.
- **Causes:**
  - The client that counts savings looked 3 s back in `sys.queries`. In one run, 19 looks succeeded in 272 s, so it saw 2 dropped joins
    of 33 reads that could have one. Bug 3801 had mended that for chosen files alone.
  - Six clusters and the linter's 24 jobs ran at once. The linter had idle priority, which means nothing to the host of a virtual machine.
- **Wrong guess:** that the latest fixes had made joins rarer to drop. They had not touched that code, and the count rose without them being undone.
- **Rejected:** more than 240 s of overtime, or sending the rarest row change first. Either changes a fault test's limits or workload.
- **Fix:** each look reaches back to before the last one that succeeded. Every query counts once, and by when it began, so that one from a rest of
  the faults never counts, whenever it is seen. The runs under each sanitizer have the machine to themselves, and the linter runs beside the other tests.
  No seed, fault, limit or minimum has changed. The client that looks sends as many statements, for more rows.
- **Checked** by a tester, a model, who agreed that the old count was wrong, and that nothing counts twice, or from a rest. Each of twelve stages that
  was made to fail failed `make test`. It also found the runs **milder in effect** in two ways. A run ends at its minimums, so it now has fewer faults after
  the first round. And a less crowded machine is a lighter test: the crowd is what showed bug 4520.
- **Not mended in the test:** the missing `MERGE` and `DELETE` were no miscount, and only more CPU answers them. The slow connection is a
  [lead](../leads-after-0.3.0.md#from-the-last-checks).
- **Measured:** all six runs passed on eleven shared cores, three at a time, in 227 and 433 s. disruptive-2 under ThreadSanitizer on two cores, once each. Before, it failed after 269 s with 0 dropped joins of 27 reads. After, it passed
  in 200 s with 18 of 25.
- **Test:** `test_a_query_counts_once_and_by_when_it_began` has the counting. The looks are shown only by such runs.
- **Limit:** chosen-3 still needs many cores under ThreadSanitizer. On four, its sort had not ended after 400 s of rest.
