# 119. `sys.queries` and `sys.pins` left out a slow coordinator

- **Found by** a model that listed the promises.
- **Shown:** with a coordinator paused for over 1 s, its rows were missing without a word.
- **Cause:** a call that timed out counted as an empty answer.
- **Fix:** it is asked again until it answers or leaves the roster; after 8 s the query gets `57P03`.
- **Test:** `test_sys_queries_waits_for_a_slow_coordinator` in tests/integration/cluster/test_truthful_reports.py.
- **Cost:** just after a coordinator has stopped, these tables wait until it is out of the roster.
