# 2011. `$01` kept its first value in a kept plan

- **Found by:** the tester of plans, a model.
- **Seen:** each later run, also by another user, got the first value's rows.
- **Cause:** a plan's key finds parameters by searching the text for `$1`.
- **Fix:** a statement with a `$0` has no shape, and so no kept plan.
- **Test:** `test_a_parameter_may_have_leading_zeros` in tests/integration/reuse/test_kept_plans.py.
- **Cost:** none for other spellings.
