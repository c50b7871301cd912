# 2092. Nested calls of the dialect grew exponentially

- **Found by** the tester of stress, a model.
- **Shown:** eight nested `date_trunc` with a zone got `53200` on one row. Sixteen `nullif` or `div` met a timeout.
- **Cause:** as in [2081](2081-functions-of-the-dialect-draw-an-argument-twice.md), each level copied its operand.
- **Fix:** the same. Macros copy no part more than 256 times, and resolvers copy no operand of over 256 parts.
  A text that is read as a number again, for its value and its places, is computed once too.
- **What failed:** counting two uses for `split_part` and one for `BETWEEN`. Their real copies then reached tens of thousands.
- **Cost:** past those limits a call is in a lambda, where kernels and pruning do not see it.
- **Test:** `test_nested_calls_fit_in_memory` in tests/dialect/test_repeated_operands.py nests 40 levels.
