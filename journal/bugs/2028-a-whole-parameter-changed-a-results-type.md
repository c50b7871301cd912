# 2028. A whole parameter changed a result's type

- **Found by** the tester of clients, a model.
- **Shown:** through asyncpg, `round(cents * $1)` got `0A000` for 2, but not for 1.5.
- **Cause:** the result was described for a fraction, as `numeric`. A whole value is bound as an integer, whose `round`
  is a float.
- **Fix:** if a parameter takes a fraction, a result that is a float where an exact number was described is converted,
  and the reverse.
- **Rejected:** binding the value as a `numeric`, which would change `cents / $1`.
- **Test:** `test_a_whole_value_gives_the_type_that_was_described` in tests/differential/test_parameters.py.
