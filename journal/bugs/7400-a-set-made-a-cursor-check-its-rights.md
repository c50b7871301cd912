# A SET made an open cursor check its rights again

- **Found by** the tester of clients, a model.
- **Shown:** after a revocation and any `SET`, `FETCH` got `42501`. No release had this.
- **Cause:** the fix of 7070 bound the cursor's text again, with today's catalog and rights, to see which settings it reads.
- **Fix:** the first bind notes them (`SettingsWatch`), and a `SET` only compares values. Kept plans, conditions, results and
  policies' tests store the notes of their own bind. The zone counts only where a value is computed by it (`ConvertsByZone`).
- **Options:** passing by the caches for portals would have cost every JDBC query with a fetch size its kept result. Writing
  instants in the new zone would change the zone of a running plan, so they keep the old offsets, as in 0.5.0.
- **Limits:** the rule looks at the query and not at the data. It refuses also where the two zones give the same rows, and where
  PostgreSQL has already sorted all rows by the old zone.
- **Cost:** one walk over each plan that is bound for a client's query. It was not timed.
- **Test:** tests/integration/sessions/test_kept_modes.py.
