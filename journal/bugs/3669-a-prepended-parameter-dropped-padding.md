# 3669. A prepended parameter took the padding off an array of `char`

- **Found by** the tester of drivers, a model.
- **Shown:** `array_prepend($1, codes)` gave `{x,US}`.
- **Cause:** it first became a `text[]`, and the first array decides the common type.
- **Fix:** it goes the way of a quoted element.
- **Test:** `test_untyped_parameters` in tests/differential/test_sent_by_drivers.py.
