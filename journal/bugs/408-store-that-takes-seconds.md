# 408. On a store that took over 2 s for each answer, no node joined and no commit was acknowledged

- **Found by** the tester of the operator's tools, a model.
- **Shown:** at 2.2 s a request, commits got `40003`, and a coordinator or replica that started stayed out. 6ad3da6 worked.
- **Cause:** each GET's first attempt was abandoned after 2 s, so it took 4.2 s. A commit now waits for two of those and a
  PUT, against 10 s, and a probe for two, against 5 s.
- **Fix:** a read's first attempt may take twice as long as the last small answer did, from 2 to 8 s. A probe may take 8 s.
- **Cost:** after a slow answer, a lost request is repeated later, until a quick answer has come.
- **What that left:** a commit waits for the slot under way and then its own, three requests each, against a fixed 10 s. And
  a starting replica's first listing had to end within 3.5 s.
- **Second fix:** the 10 s are for a store that is silent. Replicas say if an answer in the last 8 s took over 1 s, and while
  one does and a majority is in reach, commands wait for up to 2 minutes. The [read lease](../read-lease.md) removed the
  other limit, and a probe may take 20 s.
- **What failed:** that alone did not help a store that went from quick to 4 s. Attempts were abandoned after 2 and 4 s, so the
  first slow answer came just as the commit timed out. The second attempt of an unhedged read now gets 6 s.
- **Considered:** dropping the check before the PUT saves a third, which only moves the limit, and lets a stray slot into a
  restored store (253). A longer deadline for all would slow down every failover.
- **Test:** tests/integration/store/test_slow_store.py, and `ACommitWaitsForASlowStoreButNotForASilentOneOrAMinority`.
