# A restarted coordinator refused logins while it proved a slow store

- **Found by** the tester with a record of requests under faults, a model.
- **Shown:** after `varve node start`, a login got "no majority of the metadata replicas answers", though all were sound. With syncs that stalled for 4 s, 2 of 8 aimed runs had this as their only breach, and none of 5 without kills of coordinators. **So it is the likeliest cause of the failure of `test_aimed.py` that refused 77747ff7.** That is not proved, since the record of that run is gone.
- **Cause:** a coordinator heeds no replica before it has proved its store. After 1.5 s of that they counted as out of reach, and a login then waited for only 0.9 s.
- **Fix:** a login waits as long as a statement would, while its coordinator has never had a lease and is busy with the store or hears the replicas. The aimed run is unchanged.
- **Cost:** a client of a coordinator that starts without its store goes on to its next host after 10 s, and not after 0.9 s.
- **Test:** `test_a_login_waits_while_its_coordinator_proves_a_slow_store` in tests/integration/failures/test_slow_starts.py.
