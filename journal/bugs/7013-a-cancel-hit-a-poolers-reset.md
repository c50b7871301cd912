# A cancel hit pgbouncer's DISCARD ALL

- **Found by** the tester of clients, a model.
- **Shown:** the next client of the pool kept `app.tenant`, and read another tenant's rows.
- **Cause:** as for 7012. pgbouncer hands a connection on after its reset has failed.
- **Fix:** as for 7012. A cancel that meets only control statements is forgotten before their answer leaves. A control statement
  that fails for lack of memory ends the connection; no test provokes that.
- **Test:** `test_a_cancel_that_meets_only_control_statements_is_forgotten`, and `change_tenants` in
  tests/clients/test_random_cancels.py.
