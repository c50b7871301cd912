# 2780. A build's error outlived its rows

- **Found by** a tester, a model, as a lead.
- **Shown:** `sys.derived` kept an error, which may quote a deleted value, after the summary had been built whole.
- **Cause:** a coordinator forgot a failure only when it planned or built that set again. One that had only run the failed
  `OPTIMIZE` never did, so it kept the error for ten minutes.
- **Fix:** every coordinator forgets a failure once its job's first source is gone, or has another part.
- **Cost:** a look at the table's files every 3 s, while a build is failing.
- **Test:** `test_an_error_ends_also_where_another_coordinator_has_built_the_summary` in
  tests/integration/derived/test_upkeep_apart.py.
