# 2561. `SUMMARIZE` refused a bare `numeric`

- **Found by** the tester of the fixes to the dialect, a model.
- **Shown:** `SUMMARIZE t` got `0A000`. No release has this.
- **Cause:** `approx_quantile` had come to give a decimal, whose places were not followed into the text.
- **Fix:** PostgreSQL has no such function, so its result has the places that its value needs.
- **Test:** `test_a_bare_numeric_can_be_summarized` in tests/dialect/test_numbers.py.
