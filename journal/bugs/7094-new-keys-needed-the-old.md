# `varve up` refused new keys once the earlier role was gone

- **Found by** the tester of stores, a model.
- **Shown:** with good keys in the environment, it failed with the earlier role's 403.
- **Cause:** it fetched the saved role's keys, only to see whether they had changed.
- **Fix:** it compares the variables in the file with those of the environment, and fetches nothing for that. Comparing the file's text would have called a file
  changed that an operator had only written in another order.
- **Cost:** none.
- **Test:** `test_new_keys_do_not_need_the_old_ones` in tests/integration/store/test_strict_s3.py.
