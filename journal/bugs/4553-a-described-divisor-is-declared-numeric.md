# 4553. A divisor that is declared as it was described keeps the quotient's fraction (open)

- **Found by** the tester of the fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** after JDBC's `getParameterMetaData`, `SET half = qty / coalesce(?, 2)` with a NULL or an untyped `2` stores 2 for a `qty` of 3.
  PostgreSQL stores 1.
- **Cause:** a parameter in arithmetic is described as `numeric`, so that no driver cuts its fraction. JDBC then declares that type, and a
  declared `numeric` divides with a fraction.
- **Tried:** only reasoning, since time ran out. Describing an integer would have asyncpg cut the fraction in `cents * $1`. Reading a whole
  declared `numeric` as an integer would change `qty / $1` for whoever means it.
- **Left to try:** remember in the session which statements were described so.
- **Test:** `test_a_divisor_that_is_declared_as_it_was_described_divides_integers` in tests/differential/test_sent_by_drivers.py, expected to fail.
