# 2056. A policy on a setting forgot its column

- **Found by** the tester of grants and policies, a model.
- **Shown:** `path LIKE current_setting('app.prefix') || '%'` was accepted, and every read got `42703`.
- **Cause:** the columns were taken from the bound test, from which a NULL had folded the call away.
- **Fix:** they are noted as names are resolved. A policy that 0.3.0 stored so must be given its condition again.
- **Test:** `test_a_column_outlasts_the_folding_of_its_call` in tests/integration/access/test_policy_meaning.py.
