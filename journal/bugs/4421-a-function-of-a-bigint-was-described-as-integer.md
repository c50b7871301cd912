# 4421. A function of a `bigint` and a parameter was described as `integer`

- **Found by** the tester of clients, a model. 0.3.0 has it too.
- **Shown:** with asyncpg, `(id / $1) & 255`, `(id + $1) >> 1` and `gcd(id - $1, 4)` always got `0A000`, or an error in the driver.
- **Cause:** a parameter in arithmetic has a sample with a fraction. For a function that takes only integers, the result was cut to an
  `integer`, while a real value leaves it a `bigint`.
- **Fix:** such a statement is also bound with whole samples, and an `integer` column that is then a `bigint` is described so.
- **Cost:** one more binding for the signature of a statement with a parameter in arithmetic and an `integer` column.
- **Test:** `test_a_function_of_integers_is_described_with_their_width` in tests/differential/test_sent_by_drivers.py.
