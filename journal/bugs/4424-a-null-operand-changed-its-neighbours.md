# 4424. A NULL operand changed the values around its call

- **Found by** the tester of clients, a model. 0.3.0 has it too.
- **Shown:** `coalesce(amount + NULL, qty) / 2` was 1 for 1.5, as was `coalesce(round(amount, $1), qty) / 2` with a NULL.
  `coalesce(upper($1), code)` kept the padding of a `char(n)`.
- **Cause:** the call was folded to a NULL without a type, or to a NULL text that counted as a literal. Its neighbour then gave the type.
- **Fix:** that of [4312](4312-a-computed-null-is-sent-as-text.md) mends the numbers. A call that makes text now leaves a NULL that is no literal. A subscript
  does not, since its element may be a `char(n)`.
- **Test:** `test_a_null_operand_leaves_a_call_its_type` in tests/differential/test_sent_by_drivers.py.
