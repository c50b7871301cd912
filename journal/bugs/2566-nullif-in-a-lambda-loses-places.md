# 2566. `nullif` in a lambda lost its places

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `5 / nullif(x, 0)` got `0A000` if `x` was the average of a random sample, or under six more `nullif`. No release has this.
- **Cause:** the fixes of 2081 and 2092 moved the call into a lambda, through which places are not followed.
- **Fix:** `nullif` moves only past eight levels. The parser still draws a plain `random()` once, but a subquery is copied, as in 0.3.0.
- **Test:** `test_a_random_operand_may_stand_beside_groups_and_windows` in tests/dialect/test_repeated_operands.py.
