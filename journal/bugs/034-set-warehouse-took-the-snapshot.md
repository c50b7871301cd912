# 34. `SET warehouse` took the transaction's snapshot

- **Found by** the tester of clients, a model.
- **Shown:** the first query missed a write that was acknowledged after the `SET`.
- **Cause:** the value was checked against the transaction's snapshot, which opened it.
- **Fix:** without a transaction, `SET warehouse` and `SET as_of` pin a version of their own.
- **Test:** `test_a_setting_does_not_take_the_snapshot` in tests/integration/sessions/test_one_snapshot.py.
