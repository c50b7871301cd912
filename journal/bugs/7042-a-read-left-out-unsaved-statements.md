# 7042. The query history left out statements while the store refused writes

- **Found by** the tester who kept the record under faults, a model.
- **Shown:** a count gave 0 of 5 while the store answered each PUT with 503.
- **Cause:** a save hid its errors from the reader who had asked for it, and a coordinator that had left the roster was
  not asked.
- **Fix:** a read gets `57P03` unless each coordinator with an open lease has confirmed its save. Only in a full store
  does it go on, as the manual says.
- **Cost:** after a coordinator's crash, the history cannot be read until that one is started again or its lease has
  closed.
- **Test:** `test_a_deletion_fails_while_a_coordinator_cannot_save` in tests/integration/sessions/test_query_history.py,
  and `test_a_paused_coordinator_is_waited_for_while_its_lease_is_open` in
  tests/integration/store/test_query_history_under_faults.py.
