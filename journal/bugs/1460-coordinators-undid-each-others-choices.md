# 1460. Coordinators undid each other's choices

- **Found** by reading. Two coordinators whose clients filtered by different columns took turns to set the table's order, and
  each turn sorted the whole table. A restarted or new coordinator dropped what its first 250 samples did not need, where the
  manual said 6,000.
- **Cause:** each chose from its own samples.
- **Fix:** all choose from one pool, as in bug 1190. The rule that kept what another coordinator had lately used is gone.
- **Test:** `test_coordinators_with_unlike_traffic_agree_on_one_order`. The old program set three orders in four choices.
