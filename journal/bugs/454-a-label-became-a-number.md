# 454. An untyped label in a `UNION` became a number

- **Found by** a tester of the last fixes, a model. It came from the fix of bug 435.
- **Shown:** `SELECT $1 UNION ALL ... day - $2` gave 42 for `'0042'`.
- **Cause:** the guessed number was kept for every use other than a function's argument.
- **Fix:** it is kept only for operands of comparisons, of arithmetic, and of `least`, `greatest` and lists.
- **Test:** `test_answers` in tests/integration/sessions/test_parameters_together.py.
