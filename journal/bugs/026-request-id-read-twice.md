# 26. `request_id` was read at the write and again at the commit

- **Found by** the testers of writes and of clients, models.
- **Shown:** `SET request_id ...; INSERT ...; RESET request_id`, sent twice, added two rows. With two IDs in a
  transaction, a write was dropped or doubled.
- **Cause:** each write was skipped by the ID of its moment, and the commit recorded the ID of a later one.
- **Fix:** `Request` takes the ID at the first write. Another one after that gets `25001`. Rolling back to a savepoint
  before that write frees it.
- **Test:** the first three tests of tests/integration/sessions/test_request_ids.py, and
  tests/integration/sessions/test_random_requests.py, which cuts random requests off at any byte.
- **Cost:** a program that sets the ID after its write, or one for each write, is now refused.
