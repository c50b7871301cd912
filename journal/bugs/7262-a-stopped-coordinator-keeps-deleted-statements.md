# 7262. A coordinator that misses a `DELETE` from the query history keeps those statements in its folder

- **Found by** the tester who followed the manual for a week, a model, as a further case of
  [7044](7044-a-deleted-statement-stayed-in-a-folder.md).
- **Shown:** after its next start, `sys.queries` shows the deleted statement again. The store does not get it.
- **Cause:** a deletion tells only the coordinators that answer.
- **Open.** No fix was tried. The folder could name the process that wrote it, and its successor could drop all earlier
  statements if the index of the history excludes that process.
- **Test:** `test_a_deletion_reaches_a_coordinator_that_was_stopped` in tests/integration/sessions/test_query_history.py
  is expected to fail.
