# 1040. A kept condition held a constant that was computed for another client

- **Found by** a reader of the kept plans, a model. Never released.
- **Shown:** `WHERE k = f(current_user()) OR v = f(current_user())` gave the second user the first one's rows too, if
  their `search_path` had no `$user`. So did `pg_backend_pid()` and the setting `application_name`.
- **Cause:** a condition's form was kept under a key from the start of planning, but a second, later key judged whether it
  could be kept. Once one condition had read the user, the later key covered that, and the earlier one did not.
- **Fix:** one `ReuseKey` names the form and judges it.
- **Test:** `test_no_user_gets_a_constant_that_was_computed_for_another` in tests/integration/reuse/test_kept_plans.py.
