# 414. A long fraction left a sum or product no room

- **Found by** the tester of clients, a model.
- **Shown:** `qty * $1` and `price + $1` got `22003` for 1/3 and values in the thousands.
- **Cause:** the parameter was a `DECIMAL(16, 16)`, and DuckDB keeps the result of two such operands in 18 digits.
- **Fix:** a parameter or quoted operand with a fraction and 13 to 18 digits gets 19, so the result may have 38
  (written-values-widen-a-decimal.patch).
- **Not changed:** shorter numbers, and literals without quotes, compute as in DuckDB.
- **Test:** `test_answers` in tests/integration/sessions/test_parameters_together.py.
