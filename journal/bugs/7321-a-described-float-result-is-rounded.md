# 7321. After a Describe, a power of an untyped whole number is rounded to 20 places (open)

- **Found by** the tester of clients, a model, beside [7068](7068-a-described-parameter-becomes-a-numeric.md).
- **Shown:** `power(qty * $1, -30)` gives 0 once the statement has been described, and 4.1e-35 with the value written in its place.
- **Cause:** the result is described before the value is known, as the `numeric` that a fraction would give. A whole value gives a float, which is then
  cast to that type.
- **Tried:** nothing yet. The result would have to be sent as a `numeric` that no decimal holds.
- **Test:** `test_a_described_power_keeps_its_digits` in tests/dialect/test_open_numbers.py is expected to fail.
