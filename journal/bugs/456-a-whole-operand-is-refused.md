# 456. An operand that another use has made whole gets `42P18`

- **Found by** a tester of the last fixes, a model. It came from the fix of bug 437.
- **Shown:** asyncpg, for `id - $1` that reaches a `//` by a name, even beside `id >= $1::int`. 6ad3da6 answered.
- **Cause:** the search does not know that another use has settled the type.
- **Open:** no fix was tried, for lack of time to test one. Undoing that of bug 437 would cut fractions in silence.
- **Test:** `test_a_description_fits_the_values_that_the_statement_takes` in
  tests/integration/sessions/test_parameters_together.py, which is expected to fail.

**Closed** by [typing parameters in one pass](../parameter-types.md).
