# 436. `date_diff` beside a date wiped a parameter's type

- **Found by** the tester of the parameters' fixes, a model. It came from the fixes of bugs 398 and 425.
- **Shown:** asyncpg refused the date in `SELECT date_diff('day', d, $1) ... WHERE d <= $1`, which was described as
  text.
- **Cause:** the parameter was read as a literal even if an earlier use had typed it.
- **Fix:** only one without a type yet is (zoned-text-beside-a-date.patch). If the call is bound before the other uses,
  it is still described as text.
- **Test:** `test_each_operand_is_described_by_itself` in tests/integration/sessions/test_parameters_together.py.
