# 4421. A function of a `bigint` and a parameter was described as `integer`

- **Found by** the tester of clients, a model. 0.3.0 has it too.
- **Shown:** with asyncpg, `(id / $1) & 255`, `(id + $1) >> 1` and `gcd(id - $1, 4)` always got `0A000`, or an error in the driver.
- **Cause:** a parameter in arithmetic has a sample with a fraction. For a function that takes only integers, the result was cut to an
  `integer`, while a real value leaves it a `bigint`.
- **Fix:** such a statement is also bound with whole samples, and a column of integers that is then wider is described so. The first try
  widened only `integer`, and missed `sum((id + $1) & 7)`.
- **Cost:** one more binding for the signature of a statement with a parameter in arithmetic and a column of integers.
- **Test:** `test_a_function_of_integers_is_described_with_their_width` in tests/differential/test_sent_by_drivers.py.
