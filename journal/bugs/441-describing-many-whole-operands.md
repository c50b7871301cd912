# 441. Describing many whole operands takes seconds

- **Found by** the tester of the parameters' fixes, a model. It came from the fix of bug 416.
- **Shown:** 4 to 6 s for a `UNION ALL` of 24 branches with `qty * $n` and `round(p, $m)`. 6ad3da6 refused it.
- **Cause:** each operand that must be whole costs about two more inferences of the statement, up to 128.
- **Open:** trying factors apart from functions' arguments (bug 442) left 2.7 s, in one run on a busy machine. Fewer
  tries would leave fractions to be cut. A cancel or a timeout ends it.
- **Test:** `test_many_whole_operands_are_described_within_a_timeout` in tests/integration/sessions/test_parameters_together.py,
  which is expected to fail.

**Closed** by [typing parameters in one pass](../parameter-types.md).
