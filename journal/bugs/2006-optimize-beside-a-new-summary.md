# 2006. `OPTIMIZE` beside a summary of a new column ended a coordinator

- **Found by:** the tester of stress, a model.
- **Seen:** a crash, `XX000` or `42P01` within 21 s of such a loop on two coordinators.
- **Cause:** the registry of derived files has no versions, so a visit with an older snapshot met a claim for a column
  that it lacked, and built it. It could also release such a claim.
- **Fix:** a visit plans only the sets that fit its table, and makes claims from the newest definition.
- **Test:** `test_optimize_runs_beside_summaries_of_new_columns` in tests/integration/derived/test_upkeep_apart.py. It
  is a race. It failed in four runs of four on 0.3.0, and passed ten of ten with the fix. With two sessions of
  `OPTIMIZE` and no pauses, it had passed on 0.3.0.
- **Cost:** none.
