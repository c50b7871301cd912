# 340. Views of an often replaced view stalled every round

- **Found by** the tester of the operator's tools, a model. It came from the fix of bug 251.
- **Shown:** with 2,000 views of one that was replaced 10,000 times, an idle cluster gave `57P03` every 30 s.
- **Cause:** each round listed every pair of a view and a holder of its source's name.
- **Fix:** a view reads a range of a name's holders, and ranges are kept in a tree. The retentions are the same as
  before.
- **Test:** `RetentionTest.ManyViewsKeepTheirPastWithAViewThatIsOftenReplaced` in tests/unit/catalog/retention_test.cpp,
  with 900 million such pairs.
