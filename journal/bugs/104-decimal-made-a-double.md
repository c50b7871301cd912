# 104. An untyped parameter made a `DECIMAL` a `DOUBLE`

- **Found by** the tester of clients, a model.
- **Shown:** `balance + $1` stored 1234567891.12345670 for ...678.
- **Cause:** no overload for decimals takes a string literal, so the one for doubles won.
- **Fix:** as for bug 103: beside a decimal, it is an exact number. An exact result is no longer cast to a described
  float either.
- **Test:** `test_arithmetic_is_exact` in tests/integration/sessions/test_values_crossed.py.
