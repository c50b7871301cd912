# 2527. A checkpoint of 0.3.0 gave a policy another column

- **Found by** the tester of the fixes to policies, a model.
- **Shown:** after a swap of names, a replacement and a restore under 0.3.0, a further `RESTORE` moved the policy in the
  present. The fix of [2047](2047-past-followed-columns-by-name.md) caused it.
- **Cause:** the origins of a restored definition were guessed from the names just before it, and then trusted.
- **Fix:** they come from the earlier definitions with the same IDs, names and types, of which one was the source.
  Without one, only a name that has always meant one column counts. Any other column is new, which closes the past
  before it.
- **Test:** the history `restored` in tests/stored_formats/test_stored_policies.py.
