# 3312. Nodes of 0.3.0 joined a new cluster

- **Found by** the tester of the operator's tools, a model. No release had it.
- **Shown:** `varve up` on a running 0.3.0 said that it was ready, and a new coordinator used old workers.
- **Cause:** the messages had changed, but the protocol's number was still 4.
- **Fix:** it is 5.
- **Test:** `KeepsOutNodesOfTheLastRelease` in tests/unit/net/handshake_test.cpp.
