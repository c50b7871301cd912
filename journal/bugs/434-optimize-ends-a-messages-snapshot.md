# 434. An `OPTIMIZE` between the queries of one message ended their snapshot

- **Found by** the tester of the core, a model. It is the rest of bug 33.
- **Shown:** beside a writer, the queries before and after it read two versions.
- **Cause:** it let go of the transaction in which it had looked its table up, also if an earlier query had opened that.
- **Fix:** it lets go only of its own.
- **Test:** `test_an_optimize_leaves_its_message_one_version` in tests/integration/sessions/test_one_snapshot.py.
