# 2031. Three uses of an untyped parameter needed a cast

- **Found by** a reader of the journal, a model. It was known issue 531.
- **Shown:** `RANGE $1 PRECEDING` over a time, `width_bucket(x, $1, $2, 10)` and `LIKE ANY($1)` got errors.
- **Cause:** each is rewritten before it is bound, and its first use in that form gives another type.
- **Fix:** the survey of the syntax types them, as it does for other macros.
- **Test:** `test_uses_that_are_rewritten_need_no_cast` in tests/differential/test_parameters.py.
