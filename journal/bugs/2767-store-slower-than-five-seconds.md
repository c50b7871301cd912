# 2767. No commit was acknowledged by a store that takes over 5 s

- **Found by** an earlier tester, a model, as a lead. The test then showed it.
- **Shown:** at 5.5 s for each request, every commit got `40003`, for 180 s. So it did if only writes were that slow.
- **Causes:** a replica's check of its store counted for 5 s from when it was asked, so each write first repeated both checks
  twice. A write's first attempt ended after 5 s. A slot's own answer did not show that the store was slow, and any answer
  showed it for only 8 s.
- **Fix:** after two checks in a row that each took over 5 s without a pause, a check counts for two such answers longer. The
  old renewals ended with checks at least that old, so the guard against a restored store is no weaker. Timeouts follow the
  store's answers up to 15 s. After two slow answers, the next is expected to take as long.
- **Wrong guess:** that the timeout alone was the cause.
- **Measured:** an `INSERT` took 24 to 29 s when writes took 6 s, and 54 to 89 s when all requests took 9 s.
  The two minutes of docs/operations.md remain the limit.
- **Test:** the two tests of "over five seconds" in tests/integration/store/test_slow_store.py.
