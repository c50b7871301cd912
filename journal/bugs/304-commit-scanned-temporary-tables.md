# 304. A commit with an ID scanned every new temporary table

- **Found by** the tester of repeats, a model. It came from the fix of bug 261.
- **Shown:** it timed out with paused workers, or with a clone of 30 million rows.
- **Cause:** their hashes were computed without a bound.
- **Fix:** only if a write has run a query or a load, and only for tables of up to a million rows.
- **Cost:** others that a repeat keeps are checked by their counts alone, so values by chance go unnoticed there (bug
  261).
- **What remains:** after a write that ran a query, the commit of such a table still waits for a worker.
- **Test:** `test_a_commit_of_values_needs_no_worker` in tests/integration/sessions/test_request_ids.py.
