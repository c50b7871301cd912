# 7300. A kept result passed a copy's order on to another user

- **Found by** the developer of the fix of bug 7031, a model, by reading.
- **Shown:** after an administrator's query was served by a copy, a user who may not read its look-up got the same rows
  in the same order for the same text.
- **Cause:** a kept result holds for whoever may read the tables that the query names.
- **Fix:** it also keeps the columns that its derived files looked up, and its reader's rights must allow those.
- **Test:** `test_a_kept_result_does_not_pass_a_copys_order_on` in tests/integration/access/test_derived_rights.py.
