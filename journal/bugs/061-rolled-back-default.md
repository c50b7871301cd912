# 61. Groups showed the default of a column that was rolled back

- **Found by** the tester of answers, a model.
- **Shown:** a UUID that was never committed, in every session.
- **Cause:** a vocabulary's numbers were named by the column's ID, which the next column gets again.
- **Fix:** they are named by `ContentName`, with the type and the absent value.
- **Test:** `test_groups_show_no_default_that_was_rolled_back` in tests/integration/reuse/test_kept_state.py.
