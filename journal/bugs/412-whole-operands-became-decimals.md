# 412. With asyncpg, `//` kept a remainder and a median lost its half

- **Found by** the tester of clients, a model. It came from the fix of bug 192.
- **Shown:** `sum(qty) // $1` stored 4 for 3, as did `//` of an alias for `qty * $1`. `median(qty - $1)` was whole.
- **Cause:** the operand was described as `numeric`. Only a parameter that stood under `//` in the text kept its integer
  type, and beside a sum that type is `numeric` too.
- **Fix:** the plans tell whether a `numeric` would change a whole division or a median. The operand is then an integer, at
  most `int8`, or for a median a `float8` (src/sql/parameters/described_signature.cpp).
- **Cost:** asyncpg cut a fraction for such an integer, which is bug 437. A factor that reaches the `//` by a name now gets
  `42P18`.
- **Test:** `test_each_operand_is_described_by_itself` in tests/integration/sessions/test_parameters_together.py.
