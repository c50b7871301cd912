# 457. asyncpg cannot send a date to `age` beside a `DATE`

- **Found by** a tester of the last fixes, a model. It is the rest of bug 436.
- **Shown:** `SELECT age($1, d) ... WHERE d <= $1` describes the parameter as text. 6ad3da6 answered.
- **Cause:** not traced. The call and the comparison probably count as uses that disagree.
- **Open:** no fix was tried, for lack of time to test one.
- **Test:** `test_a_description_fits_the_values_that_the_statement_takes` in
  tests/integration/sessions/test_parameters_together.py, which is expected to fail.

**Closed** by [typing parameters in one pass](../parameter-types.md).
