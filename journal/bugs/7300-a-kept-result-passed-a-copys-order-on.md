# 7300. A kept result passed a copy's order on to another user

- **Found by** the developer of the fix of bug 7031, a model, by reading.
- **Shown:** it was not seen apart from bug 7031. With that fixed, a user who may not read a copy's look-up would still
  have got its order, from the kept result of an administrator's query with the same text.
- **Cause:** a kept result holds for whoever may read the tables that the query names.
- **Fix:** it also keeps the columns that its derived files looked up, and its reader's rights must allow those.
- **Test:** `test_a_kept_result_does_not_pass_a_copys_order_on` in tests/integration/access/test_derived_rights.py.
