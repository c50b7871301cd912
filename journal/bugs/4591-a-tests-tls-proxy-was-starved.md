# 4591. The nodes starved a test's TLS proxy

- **Found by** the fixer of the log, a model, with four test workers and compilers on one core.
- **Shown:** in `test_connections_share_the_certificates`, loads got `57P03` after 30 s, with "no answer in time". Four copies on one core all failed.
- **Cause:** the proxy was a thread of the test's process. With Linux's automatic groups, a busy core is shared out by session. Each node has its own,
  while all test workers and compilers share one. So a proxy got about 5% of the core for hundreds of handshakes at once, and its clients
  gave up and came again. The same four copies passed when each ran in a session of its own. The product did as it should for a silent store.
- **What failed:** at most eight handshakes at once, and none for a client that has hung up. Some loads then passed, but all four copies still failed.
- **Fix:** the proxy is a process in a session of its own, as a node is. The test, its load and its limit are unchanged.
- **Test:** that one, in tests/integration/store/test_https_store.py. Four copies on one core passed twice.
- **What remains:** `InterceptedLake` calls the test's functions, so it stays in the test's process, and is as slow on a crowded core.
