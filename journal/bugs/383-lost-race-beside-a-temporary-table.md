# 383. A lost race for a schema still gave `3F000` beside a temporary table

- **Found by** the tester of the store's fixes, a model. It is the rest of bug 341.
- **Shown:** `DROP TABLE IF EXISTS s.t` got it at `COMMIT`, which no client tries again.
- **Cause:** any missing schema was taken for the session's own.
- **Fix:** only that one is.
- **Test:** `test_a_lost_race_for_a_schema_is_a_conflict_beside_a_temporary_table` in
  tests/integration/sessions/test_one_snapshot.py.
