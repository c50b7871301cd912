# 254. A majority's retention was ignored if another flag differed

- **Found by** the tester of the operator's tools, a model. It is the rest of bug 7.
- **Shown:** two of three replicas had `--retention 30d`, one of them with another `--lease-timeout`. The past went on
  expiring after 3 s.
- **Cause:** a majority had to agree on all three flags at once.
- **Fix:** each setting is the median by itself, which is a majority's value if there is one. A silent replica counts as
  what is logged, so that it neither causes nor undoes a change.
- **Test:** `test_a_majority_raises_the_retention_without_the_first_replica` in tests/integration/cluster/test_replica_flags.py.
