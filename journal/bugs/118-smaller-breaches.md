# 118. Timeouts of `COPY`, idle `prepare`, passwords and `READ ONLY`

- **Found by** the tester of clients, a model.
- **Shown:** `57014` for a slow sender, `25P03` after a `prepare`, a password that never worked, writes in a `READ ONLY`
  transaction, a dropped `"$user"`, and a refused `options=-c request_id`.
- **Cause:** each had its own gap: the deadline ran during the wait, a description counted as a transaction, there was
  no SASLprep, and defaults overwrote the running transaction's mode.
- **Fix:** each as in PostgreSQL. ICU normalises passwords; one that was stored unnormalised must be set again.
- **Test:** tests/integration/cluster/test_truthful_reports.py, and `ADescriptionHoldsNoPin` in
  tests/unit/pgwire/server_test.cpp.
