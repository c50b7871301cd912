# 37. Another password under the same `request_id` counted as a repeat

- **Found by** the tester of reuse, a model.
- **Shown:** `ALTER USER` succeeded, and only the earlier password logged in.
- **Cause:** the digest was made of the text with `'***'`.
- **Fix:** the password goes into the digest through PBKDF2, with as many rounds as a stored verifier, and a salt made
  of the ID and the request.
- **Test:** `test_another_password_is_no_repeat` in tests/integration/sessions/test_request_ids.py.
