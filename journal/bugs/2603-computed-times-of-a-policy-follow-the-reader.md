# 2603. Computed times of a policy followed the reader's zone

- **Found** by the tester of the fix of 2521, a model. 0.3.0 has it too.
- **Shown:** after `SET TimeZone`, a bound user saw up to a day more under a bound such as `make_timestamptz(...)`,
  `date_trunc('day', ...)` or `(SELECT DATE '...')`. So she did under `sold::date < ...` and `current_date`.
- **Cause:** a condition was bound in its reader's session, and only casts of constants were taken out of that.
- **Fix:** each condition is bound, and its subqueries run, in its maker's zone (`ConditionZone`). What is left reads the row
  and travels in the reader's plan, so each call there that touches a type with a zone carries its own (`ZonedCall`). The
  rule of 2521 is gone.
- **Rejected:** changing the zone only while binding. DuckDB binds a call again wherever it is deserialised.
- **Cost:** for a reader in another zone, such a call of a column neither prunes nor uses a summary. In a policy,
  `current_setting('TimeZone')` is the maker's.
- **Test:** `test_a_whole_condition_is_evaluated_in_its_makers_zone` and its neighbours in
  tests/integration/access/test_policy_meaning.py.
