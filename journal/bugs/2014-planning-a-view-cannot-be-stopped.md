# 2014. Planning a materialized view ignored timeouts and SIGTERM

- **Found by:** the tester of stress, a model.
- **Seen:** a costly constant held upkeep, any `OPTIMIZE` and the coordinator's end.
- **Cause:** views were planned under a cancellation that nobody held.
- **Fix:** `PlanningLimit` ends the planning of a view or a sample with its caller, or after 10 s. Such a view is tried
  again after a minute, and ever more seldom.
- **Test:** `test_planning_a_view_has_a_time_limit_and_its_callers_timeout` in
  tests/integration/derived/test_upkeep_apart.py.
- **Cost:** each try of such a view delays other upkeep by 10 s.
