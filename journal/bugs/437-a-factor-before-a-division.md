# 437. asyncpg cut a factor whose product reached a `//`

- **Found by** the tester of the parameters' fixes, a model. It came from the fix of bug 412.
- **Shown:** `SELECT cents * $1 AS net, net // 100` with 0.9 gave 0. 6ad3da6 refused it.
- **Cause:** the operand was described as an integer to keep the division whole.
- **Fix:** it is ambiguous: as a `numeric`, a whole value keeps its remainder (bug 412), and as an integer, asyncpg cuts
  a fraction. So its description gets `42P18`, which names both casts. Two of bug 412's cases, whose script asks for a
  value, now get that error; the promise is the exact result or an error.
- **Still open:** a parameter written inside an operand of `//` is described as an integer. Refusing those would refuse
  `(id - $1) // 10`, which is right today, and describing them as `numeric` is bug 412 again.
- **Test:** `test_a_factor_that_decides_what_a_division_does_needs_a_cast` in
  tests/integration/sessions/test_parameters_together.py.

**Closed** by [typing parameters in one pass](../parameter-types.md).
