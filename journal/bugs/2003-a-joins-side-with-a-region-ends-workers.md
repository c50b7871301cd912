# 2003. `NOT EXISTS` over a summarized table ended every worker after a correction

- **Found by:** the tester who used Varve as a retailer would, a model.
- **Seen:** two workers ended 188 times in 8 minutes, with a broken invariant in `Dimensions::Loading::Read`.
- **Cause:** for a row group without a row of the region, `UnitColumns` gave 0 rows but kept its excluded bits, which
  the count of the side's rows subtracted. Each retry then ended the worker again.
- **Fix:** such a unit has no excluded rows. Besides, a node that crashes writes a line to `crashes.log`, which names
  the fragment that the thread ran. The next process refuses that fragment for ten minutes, so a statement starts again
  without derived files, or fails with `XX000`.
- **Test:** `test_a_joins_side_may_have_regions_and_masks` in tests/integration/derived/test_proofs.py;
  tests/unit/base/crash_log_test.cpp.
- **Cost:** a hash of each fragment's plan.
- **Tried:** with the cause put back, eight runs of the query all gave right answers. Each worker ended three times, since
  the first runs had different fragments, and then no more.
- **Left:** a query with other constants is another fragment, and would end each worker once more. So would a crash on a
  helper thread, or by a full stack.
