# The fix of bug 2091 changed a policy that 0.3.0 stored

- **Found by** the tester of that fix, a model.
- **Shown:** `json_value(j, '$.hidden') <> 'true'` showed hidden rows after the upgrade, since the function now gives
  `t`.
- **Cause:** as with bug 2567, a stored text got the new meaning.
- **Fix:** such texts keep DuckDB's paths, and casts of nested lists to `t[]`.
- **Test:** tests/stored_formats/test_stored_scopes.py.
- **Not changed:** other fixed answers, such as quoted bounds of `BETWEEN`, also hold in stored texts.
