# 2250. `up` with a bad `--read-lease` stopped the cluster

- **Found** by the tester of the operator's tools, a model: it stopped every node, saved the flag and failed, and so did a
  plain `up`.
- **Cause:** only a starting replica checked the range.
- **Fix:** the flag is checked when it is parsed.
- **Test:** `test_a_read_lease_out_of_range_stops_nothing` in tests/integration/cluster/test_failing_hosts.py.
- **Cost:** none.
