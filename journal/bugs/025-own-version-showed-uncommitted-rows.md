# 25. `AT` a transaction's own version showed its uncommitted rows

- **Found by** the testers of writes, of clients and of recorded requests, models.
- **Shown:** `BEGIN; DELETE FROM sales; INSERT INTO sales FROM sales AT (VERSION => n)` committed an empty table if n
  was the newest version.
- **Cause:** the number of the snapshot's version also meant "with my changes".
- **Fix:** `Snapshot::now()` says what to read when no version is named. It is `kStaged` for a transaction with changes,
  and only the overlays in uncommitted.cpp know that value. The first design passed it down to every snapshot, where the
  rules on grants would have compared it with real versions.
- **Test:** `test_a_repair_reads_the_version_that_its_transaction_began_at` and the next, in
  tests/integration/sessions/test_one_snapshot.py.
