# 156. A cut-off coordinator kept its clients

- **Found by** the tester of the log, a model.
- **Shown:** after a restart, or with its links refused, it took connections and failed each statement after 10 s.
- **Cause:** only a replica that had spoken on its present link counted as silent.
- **Fix:** one that has had no such link for 1.5 s is out of reach too. Without a majority in reach, a login gets
  `57P03` after 0.9 s, and a statement's failure closes its connection. A statement still waits its 10 s, so a restart
  of all replicas fails none.
- **Test:** `test_without_a_majority_statements_wait_once_and_logins_are_refused` in tests/integration/limits/test_waits.py.
- **Cost:** the same happens when the replicas are really down, since a firewall that refuses links looks no different.
