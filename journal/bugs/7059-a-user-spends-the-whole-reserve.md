# 7059. In a full store, one user could block the administrator's `DROP` and `REVOKE`

- **Found by** a reader of the journal, a model.
- **Shown:** a user set the retention of her empty table 2,000 times. `ALTER USER ... NOLOGIN` then got `53100`, and `DROP TABLE` `40003`.
- **Cause:** the reserve's shares went by the kind of statement, whoever sent it.
- **Fix:** the last two shares take only administrators' writes.
- **Cost:** once 3.25 MB of the reserve are used, a table's owner needs an administrator to free it.
- **What remains:** an administrator's own job can still spend them (3942).
- **Test:** `test_a_user_s_job_leaves_the_last_shares_to_administrators` in tests/integration/store/test_full_store.py.
