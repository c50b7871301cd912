# 7452: one transaction doubles a lapsed object (open)

- **Found by** the tester of publications, a model.
- **How it shows.** An object lapsed for a table after its clone was made. One transaction gave the clone its rows and loaded it with
  `ONLY_NEW`, and `PUBLISH` doubled them. So it did if the load came through a clone of the written clone.
- **Cause.** The fix of [7160](7160-a-written-clone-loads-lapsed-objects.md) asks whether the clone was written before the load's commit. A publication
  does not pass on that `ONLY_NEW` made a load.
- **Tried.** Nothing yet.
- **Test.** `test_a_write_in_the_load_s_own_transaction_bars_a_lapsed_object` in test_published_transactions.py is expected to fail.
