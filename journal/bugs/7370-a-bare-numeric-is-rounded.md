# 7370: A bare `numeric` rounds in silence (open)

- **Found by** the manual's checker, a model, among [its caveats](../caveats-of-the-manual.md).
- **How it showed.** `INSERT` of `0.123456789012345678901234` stores 20 decimal places, without a notice. A product that could exceed 38 digits
  is rounded there too. PostgreSQL keeps all digits, and a load refuses such a value.
- **Cause.** A `numeric` without a precision is stored as `numeric(38, 20)`, and an assignment casts to that.
- **Tried.** No fix. Refusing each rounded assignment would also refuse stored quotients and floats, so it would have to tell constants from those.
- **Test.** `test_a_bare_numeric_keeps_its_value_or_refuses_it` in tests/differential/test_caveats.py passes on PostgreSQL, and is expected to fail on Varve.
