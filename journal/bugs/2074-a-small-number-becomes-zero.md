# 2074. A number under 5e-21 became zero with no error

- **Found by** the reader of the journal, a model.
- **Shown:** for a bare `numeric` of 1e-11, `x * x > 0` and `var_pop(x) > 0` were false.
- **Cause:** such results have 20 places, and only quotients checked for rounding to zero.
- **Fix:** a product, power or variance that was rounded to zero gets `22003` where it is compared with zero (`zero_tests.h`).
- **What failed:** an error wherever one arose. That was [bug 2560](2560-a-tiny-term-fails-a-report.md).
- **Kept:** elsewhere they round, as the manual says. So do `exp`, casts and stored values.
- **Test:** tests/dialect/cases/small_numbers.sql.
