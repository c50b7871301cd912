# 602. The last digits and zeros of some numbers are not PostgreSQL's (open)

- **Found by** a model, with statements aimed at the limits of [the design](../postgres-numbers.md#what-still-differs).
- **Shown:** `max(n / 2.0)::text` is `49.5` for `49.5000000000000000`, and a bare `numeric` column shows 1.50 as `1.5`. A
  quotient under 1e-20 is 0. `floor(ln(1000.0) / ln(10.0))` is 2 for 3. `percentile_disc(0.07)` of 100 rows takes the
  7th, where PostgreSQL's rounding takes the 8th.
- **Cause:** a type has one scale for all its values, and logarithms and roots are computed in doubles.
- **Tried:** text that is made straight from a quotient, `CASE` or `coalesce` now has PostgreSQL's zeros, but the places
  of an aggregate or a stored value are gone by then. A fraction is now read as a double, which mended 0.55 of 100 but
  not 0.07.
- **Rejected:** an error. It would refuse every bare `numeric` column's text, and `round(x::numeric, 2)` of a float that is
  nearly zero.
- **Test:** `test_last_digits_that_show` in tests/dialect/test_numbers.py is expected to fail.
