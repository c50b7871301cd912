# 2029. A parameter that was cast to text was described by its placeholder

- **Found by** the tester of clients, a model.
- **Shown:** `date_trunc($1::VARCHAR, ts)` and `name ~ $1::VARCHAR` failed on the text "+0_0_1" when they were
  described.
- **Cause:** functions that read a constant when they are bound were given the sample.
- **Fix:** if a call refuses a constant text that follows from a sample, other samples are tried, and at last NULL. The
  placeholder is now a valid pattern too, since a pattern is translated before the call that compiles it.
- **Test:** `test_types_and_answers_are_postgresql_s` in tests/differential/test_parameters.py.
