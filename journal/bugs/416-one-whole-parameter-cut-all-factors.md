# 416. One parameter that had to be whole made asyncpg cut all factors

- **Found by** the tester of clients, a model. It is the rest of bug 192.
- **Shown:** `SET cents = cents * $1 WHERE left(sku, $2) = 'AB'` stored 0 for 0.9.
- **Cause:** operands were described as `numeric` all together, or not at all.
- **Fix:** where that fails, each half is tried, down to single ones (src/sql/parameters/described_signature.cpp).
- **Cost:** describing binds such a statement up to 128 more times. Operands that this does not reach, in a statement
  with dozens that must be whole, stay integers.
- **Test:** `test_each_operand_is_described_by_itself` in tests/integration/sessions/test_parameters_together.py.
