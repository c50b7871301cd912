# 602. The last digits and zeros of some numbers are not PostgreSQL's (open)

- **Found by** a model, with statements aimed at the limits of [the design](../postgres-numbers.md#what-still-differs).
- **Shown:** `max(n / 2.0)::text` is `49.5` for `49.5000000000000000`, and a bare `numeric` column shows 1.50 as `1.5`.
  A variance has 15 digits. An average, product or power under 5e-21 is 0.
- **Cause:** a type has one scale for all its values, and variances are computed in doubles.
- **Fixed:** roots, powers, logarithms and percentiles [have PostgreSQL's digits](../postgres-last-digits.md), and a
  quotient that would become 0 is refused.
- **Tried:** text that is made straight from arithmetic, `avg`, `CASE` or `coalesce` now has PostgreSQL's zeros, but the
  places of another aggregate or a stored value are gone by then.
- **Not tried:** an exact variance. It needs a sum of squares in 256 bits, and a kernel for that.
- **Rejected:** an error. It would refuse every bare `numeric` column's text, and `round(x::numeric, 2)` of a float that is
  nearly zero.
- **Test:** `test_last_digits_that_show` in tests/dialect/test_numbers.py is expected to fail.
