# 18. One replica's `--gc-interval` shortened every lease

- **Found by** the testers of the log and of the operator's tools, each, a model.
- **Shown:** A lease of 10 minutes closed after a pause of 15 s.
- **Cause:** Leases count rounds. The count was agreed, and the pace was each replica's own.
- **Fix:** The pace is a logged setting too.
- **Test:** `test_leases_last_as_long_as_the_majority_says` in tests/integration/cluster/test_replica_flags.py.
