# The fix of bug 2060 opened a policy that 0.3.0 stored

- **Found by** the tester of that fix, a model.
- **Shown:** `EXISTS (SELECT 1 FROM who_sees WHERE store_id = sales.store_id ...)` over a column `"STORE_ID"` showed
  every row after the upgrade.
- **Cause:** a stored text is bound anew for each reader, and so got the new order of names.
- **Fix:** views and policies without a recorded time zone are of 0.3.0 or earlier, and keep the search that they were
  made with.
- **Test:** tests/stored_formats/test_stored_scopes.py.
- **Cost:** such a view keeps the answers of bugs 2060, 2068 and 2082 until it is replaced.
