# 3405. A `VARIANT`'s shredded instant in nanoseconds loses its zone

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** its JSON lacks `+00`, which it has in microseconds, or if it is not shredded.
- **Cause:** the fix of bug 3281 covers only the instants that are not shredded.
- **Fix:** none has been tried.
- **Test:** `test_a_shredded_instant_in_nanoseconds_keeps_its_zone` in
  tests/integration/loads/test_reloads_and_streams.py, which is expected to fail.
