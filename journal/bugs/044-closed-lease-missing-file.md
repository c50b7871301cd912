# 44. A closed lease gave `58P01` in place of `40001`

- **Found by** the tester who recorded requests, a model.
- **Shown:** after a pause of its coordinator, a transaction was told that its own rows were missing from the store.
- **Cause:** the sweep takes a closed lease's files, and only the commit checked for that.
- **Fix:** if a file is missing, the session asks whether its transaction's lease was closed, and then reports `40001`.
- **Test:** `test_a_transaction_whose_files_were_swept_is_told_to_run_again` in tests/integration/limits/test_long_waits.py.
