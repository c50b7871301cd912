# 1264. A policy could not read a setting that its author lacked

- **Found by** the reader of row policies, a model.
- **Shown:** `USING (shop = current_setting('app.shop')::int)` got `42704`, and with a second argument `42883`. These
  are PostgreSQL's usual forms for tenants.
- **Cause:** the function is evaluated when it is bound, also for a definition, and had one form.
- **Fix:** it has both, and such a setting is NULL while a policy or view is defined.
- **Test:** `test_a_policy_reads_the_setting_of_its_user` in tests/integration/access/test_policies.py.
