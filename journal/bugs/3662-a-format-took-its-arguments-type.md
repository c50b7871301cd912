# 3662. A parameter of `format` took the type of a `bytea` or array beside it

- **Found by** the tester of drivers, a model.
- **Shown:** `format($1, bytes)` gave its own pattern in hex. 0.3.0 has it too.
- **Cause:** a rule that was meant for `||` held for every function.
- **Fix:** it does not hold where the result is text in any case.
- **Test:** `test_untyped_parameters` in tests/differential/test_sent_by_drivers.py.
