# 46. A single statement did not catch up if its Sync came late

- **Found by** the tester of clients, a model.
- **Shown:** 38 to 40 of 60 updates of one row got `40001`.
- **Cause:** a statement was taken as single only if the Sync was already in the buffer.
- **Fix:** if a write is all of its transaction at the Sync and loses the race, it runs again as a single statement.
  None of the 60 fails now.
- **Test:** `test_a_single_statement_catches_up_at_a_late_sync` and the next, in tests/integration/sessions/test_one_snapshot.py.
- **Left:** its row count has been reported by then, so it still gets `40001` if the count would change.
