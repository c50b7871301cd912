# 408. On a store that took over 2 s for each answer, no node joined and no commit was acknowledged

- **Found by** the tester of the operator's tools, a model.
- **Shown:** at 2.2 s a request, commits got `40003`, and a coordinator or replica that started stayed out. 6ad3da6 worked.
- **Cause:** each GET's first attempt was abandoned after 2 s, so it took 4.2 s. A commit now waits for two of those and a
  PUT, against 10 s, and a probe for two, against 5 s.
- **Fix:** a read's first attempt may take twice as long as the last small answer did, from 2 to 8 s. A probe may take 8 s.
- **Cost:** after a slow answer, a lost request is repeated later, until a quick answer has come.
- **What remains:** a commit's three requests in turn must fit in 10 s, so it gets `40003` from about 3 s each. By the code,
  a replica's first listing must end within 3.5 s, and it must turn blind within 4.5 s of that listing's start, so one that
  starts may answer no reads from about 2.5 s. Those limits were left: the first is promised, and take-overs rest on the
  others (bug 15).
- **Test:** tests/integration/store/test_slow_store.py, whose last test is expected to fail.
