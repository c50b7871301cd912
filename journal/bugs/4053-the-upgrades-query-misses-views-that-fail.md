# 4053. The upgrade's query misses views that fail

- **Found by** the tester of the operator's tools, a model.
- **Shown:** a materialized view of 0.3.0 with `VARIADIC` failed after the upgrade, and the query of step 4 did not name it. Nor
  did it name a plain view with an `ntile` whose count varies.
- **Cause:** it listed only `pg_views`, and read one row of each.
- **Fix:** it lists `pg_matviews` too, and reads each view whole under `EXPLAIN ANALYZE`. That costs a full run of every view.
- **Test:** `test_the_changelogs_query_names_each_view_that_fails` in tests/stored_formats/test_upgrade_steps.py runs the
  changelog's own text.
