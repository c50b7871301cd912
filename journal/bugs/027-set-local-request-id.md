# 27. `SET LOCAL request_id` outlived its transaction

- **Found by** the tester of clients, a model.
- **Shown:** after a rollback, the pool's next user committed under the ID, and the job's retry was acknowledged but not
  made.
- **Cause:** the setting is kept apart from the others, since it must outlive failures, and `LOCAL` was ignored.
- **Fix:** a local ID is a second value, which ends with its transaction or savepoint. Sent alone outside `BEGIN` it
  gets `25P01`, since the next write would be unprotected without a word.
- **Test:** `test_set_local_ends_with_its_transaction` in tests/integration/sessions/test_request_ids.py.
