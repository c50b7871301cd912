# 464. Untyped numbers that are compared through `coalesce` compare as text

- **Found by** a tester of the last fixes, a model. It came from the fix of bug 454.
- **Shown:** `coalesce($1, $2) > coalesce($2, $1), abs($3)` is false for 10 and 9. 6ad3da6 gave true, by the guess that
  it shared among all three.
- **Cause:** only a direct operand of a comparison keeps a guessed number.
- **Open:** keeping it for every use but a function's argument was tried, and turned labels into numbers (bug 454),
  which takes plainer statements.
- **Test:** `test_numbers_that_are_compared_through_coalesce_stay_numbers` in
  tests/integration/sessions/test_parameters_together.py, which is expected to fail.

**Closed** by [typing parameters in one pass](../parameter-types.md). PostgreSQL compares them as text too.
