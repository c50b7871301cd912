# 110. A `numeric` of over 38 digits became a `DOUBLE`

- **Found by** a model that listed the promises.
- **Shown:** the manual said so; a parameter or literal of 39 digits lost most of them.
- **Cause:** `DOUBLE` was the fallback for what no `DECIMAL` holds.
- **Fix:** a whole number becomes a wider integer, and a fraction gets `22003`, unless the parameter is used as a float.
  One exception is deliberate: asyncpg sends the float 0.19 with the 54 digits of its binary fraction. Refusing that
  would fail `amount * $1`, so a number that is exactly a float is read as that float's shortest form.
- **Test:** `test_a_number_of_over_38_digits_is_exact_or_refused` in tests/integration/sessions/test_sent_values.py.
- **Cost:** a longer fraction in the text needs quotes and a cast to `DOUBLE`.
