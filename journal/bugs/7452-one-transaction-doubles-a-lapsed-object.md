# 7452: one transaction doubles a lapsed object

- **Found by** the tester of publications, a model.
- **How it showed.** An object lapsed for a table after its clone was made. One transaction gave the clone its rows and loaded it with
  `ONLY_NEW`, and `PUBLISH` doubled them. So it did if the load came through a clone of the written clone.
- **Cause.** The fix of [7160](7160-a-written-clone-loads-lapsed-objects.md) asked whether the clone was written before the load's commit. A publication
  did not pass on that `ONLY_NEW` made a load.
- **Fix.** `PUBLISH` refuses a lapsed object that the clone's own family does not know, since no load was checked against it. An object
  that a publication brought to the clone counts as one that `ONLY_NEW` found new.
- **Cost.** Such an object is refused even if the clone was never written, or if a clone of the clone loaded it on purpose.
- **Test.** `test_a_write_in_the_load_s_own_transaction_bars_a_lapsed_object` in test_published_transactions.py.
