# `= ANY($1)` rounded its numbers to a `real`

- **Found by** the fixer of the engine, a model, from a lead.
- **Shown:** `ratio = ANY($1)` with the `numeric[]` `{0.1,0.5}` found the `real` 0.1, which PostgreSQL does not. It takes two
  elements, so earlier tries missed it.
- **Cause:** such an array is spelled out as `IN`, whose items the fix of bug 2086 rounds to a `real` beside one.
- **Fix:** the list is marked as an array's (`zzz-elements-of-any-keep-their-type.patch`).
- **Test:** tests/differential/test_declared_parameters.py.
