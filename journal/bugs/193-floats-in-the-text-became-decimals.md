# 193. `0e0` and `1e-3` had become `DECIMAL`s

- **Found by** the tester of the fixes to clients and nodes, a model.
- **Shown:** A column made from `0e0` stored 0 for 0.37, and `median(v * 1e0)` was cut.
- **Cause:** The fix of bug 108 read every exponent as exact. PostgreSQL can, since its `numeric` has no fixed scale.
- **Fix:** Only `1E-8` and `1E+3`, as Python and Java write their decimals, are exact, and numbers with more digits than
  a `DOUBLE` has.
- **Test:** `test_a_float_in_the_text_stays_a_float` in tests/integration/sessions/test_sent_values.py.
