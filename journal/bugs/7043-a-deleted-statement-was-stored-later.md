# 7043. A `DELETE` from the query history succeeded, and the text was stored afterwards

- **Found by** the testers of the record and of the journal, both models.
- **Shown:** in a full store, beside a paused coordinator, or with a write that landed late, the text was in the store
  after the `DELETE` had returned.
- **Cause:** the deletion saw only stored segments, and a deleted revision's key could be created again.
- **Fix:** a deletion needs the same confirmations as a read. It then [excludes every other
  writer](../query-history-index.md#who-may-write), and sweeps what the index does not name. A writer plugs
  the key of a failed write. A late write of a process that is gone is never shown, and goes with the next sweep.
- **Rejected:** waiting for every open lease, which would close the history for ten minutes after each restart from a
  crash.
- **Cost:** a coordinator that has missed a deletion drops all its unsaved statements. The checker in
  tests/promises/statements.py now excuses that, and only that.
- **Test:** `test_a_coordinator_that_wakes_without_its_lease_drops_its_statements_only_after_a_deletion` and
  `test_a_save_that_failed_and_lands_late_neither_doubles_nor_brings_back_a_statement` in
  tests/integration/store/test_query_history_under_faults.py.
