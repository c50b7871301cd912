# 3830. Describing a cast unit beside a subquery got `XX000`

- **Found by** the tester of the fixes to SQL, a model.
- **Shown:** `date_trunc($1::text, (SELECT max(seen) FROM t))` could not be described, as asyncpg does first.
- **Cause:** the search for a sample text that the function takes copied each argument, and a bound subquery cannot be copied.
- **Fix:** it uses the same stand-ins as the other trial calls in `first_use.cpp`.
- **Test:** `test_a_cast_unit_is_described_beside_a_subquery` in tests/differential/test_sent_by_drivers.py.
