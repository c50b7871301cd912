# 433. A cancel while a `FETCH` was being sent crashed psqlODBC

- **Found by** a developer of sessions, a model, from a tester's lead. It is the rest of bug 318.
- **Shown:** `pg_cancel_backend` during the second `FETCH` of 43 MB, over a slow link, ended the application with a
  segmentation fault in 3 of 3 runs.
- **Cause:** a cancel was heeded between the pieces of an answer that had been held, so an error followed rows.
- **Fix:** a `FETCH` that has succeeded is sent whole. Ending the connection still stops it.
- **Cost:** such a cancel comes too late for that `FETCH`.
- **Wrong guess:** that the driver's own cancel shows it. That did no harm in the first `FETCH`, and had no effect in a later one.
- **Test:** `test_a_cancel_does_not_cut_a_fetch_that_is_being_sent` in tests/integration/cluster/test_truthful_reports.py.
