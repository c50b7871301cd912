# 430. A repeat kept a temporary table whose values only hashed alike

- **Found by** a developer of sessions, a model, from a tester's lead.
- **Shown:** a `HUGEINT` of -1 was kept where the first try had made 0, and NULL for `[]`.
- **Cause:** the check of bug 261 used `hash()`, which gives both the same. So it does for other wide integers, nested
  values, and equal intervals or zeros.
- **Fix:** it hashes each value's sort key, or its text if it has an interval, and a float's sign.
- **Wrong guess:** that another write could pass for a repeat. That digest is of the bytes sent, and told 22 such pairs apart.
- **Left:** 0 and -0 inside a nested value still count as the same. They are equal.
- **Test:** `test_a_repeat_keeps_no_temporary_table_whose_values_only_hash_alike` in
  tests/integration/sessions/test_request_ids.py.
