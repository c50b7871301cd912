# 150. Timeouts and cancels waited for the store or the log

- **Found by** four testers, a model.
- **Shown:** a timeout of 1 s took 10 to 30 s.
- **Cause:** the store's calls, and two of the log's, took no cancellation.
- **Fix:** a thread that works for a statement is in its `CancelScope`, which tasks inherit. The store's client, its
  retries, the log's client and `OrderedTasks` look there. A request still gets 300 ms, so that a canceled statement can
  clean up on a healthy store. An export to one object that is canceled in its upload gets `40003`. All scripts'
  statements ended after 1.1 s.
- **Test:** tests/integration/limits/test_waits.py.
- **Rejected:** a parameter on every call of the store. The catalog and DuckDB's callbacks lie between, and a caller
  could leave it out.
