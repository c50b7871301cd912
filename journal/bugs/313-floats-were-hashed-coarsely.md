# 313. A repeat kept a temporary table whose doubles differed past their seventh digit

- **Found by** the second tester of repeats, a model. It came with the fix of bug 302.
- **Shown:** it kept 1000000000606 where 1000000000826 had been committed.
- **Cause:** doubles were hashed as `REAL`s, so that a sum's last digits would not count.
- **Fix:** that was undone.
- **Cost:** a repeat often cannot keep a temporary table with a `sum` of doubles, which then gives an error when it is
  used.
- **Test:** `test_a_repeat_keeps_no_temporary_table_whose_floats_differ_in_their_last_digits` in
  tests/integration/sessions/test_request_ids.py.
