# 2565. `regexp_matches` of a random text gave a boolean

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** it gave `t` for `{a}`. No release has this.
- **Cause:** the fix of 2081 moved the call into a lambda, where it is DuckDB's function and gives no rows.
- **Fix:** it stays in place. Only a pattern is copied there, to check the text.
- **Test:** `test_a_random_operand_may_stand_beside_groups_and_windows` in tests/dialect/test_repeated_operands.py.
