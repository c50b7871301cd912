# 455. asyncpg cuts a factor inside `coalesce`

- **Found by** a tester of the last fixes, a model. It is a rest of bugs 416 and 437.
- **Shown:** 0.9 became 0 in `cents * coalesce($1, 1)`, as at 6ad3da6, and in `multiply(cents, $1)` before a `//`.
- **Cause:** by reading, `coalesce` gives the parameter its literal's type, and only operators count as arithmetic.
- **Open:** no fix was tried, for lack of time to test one.
- **Test:** `test_a_description_fits_the_values_that_the_statement_takes` in
  tests/integration/sessions/test_parameters_together.py, which is expected to fail.

**Closed** by [typing parameters in one pass](../parameter-types.md).
