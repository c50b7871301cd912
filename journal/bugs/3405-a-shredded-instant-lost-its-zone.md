# 3405. A shredded instant in nanoseconds lost its zone

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** in a `VARIANT`, it loaded without `+00`. It is the rest of bug 3281.
- **Cause:** DuckDB has no type with both nanoseconds and a zone.
- **Fix:** the patch of bug 3280 marks such a column's type with an alias.
- **Test:** `test_a_shredded_instant_in_nanoseconds_keeps_its_zone` in tests/integration/loads/test_reloads_and_streams.py.
