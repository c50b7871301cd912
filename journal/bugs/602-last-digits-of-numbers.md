# 602. The last digits and zeros of some numbers were not PostgreSQL's

- **Found by** a model, with statements aimed at the limits of [the design](../postgres-numbers.md).
- **Shown:** `max(n / 2.0)::text` was `49.5` for `49.5000000000000000`, and a bare `numeric` column made `1.5` of 1.50.
  A variance had 15 digits. An average, product or power under 5e-21 is 0.
- **Cause:** a type has one scale for all its values, and variances were computed in doubles.
- **Fix:** roots, powers, logarithms and percentiles [have PostgreSQL's digits](../postgres-last-digits.md), as do
  variances (bug 970). Text has PostgreSQL's zeros wherever the plan can [compute them](../row-places.md).
  `lost_places.cpp` refuses all other text.
- **Its cost:** the text of a column without a declared scale now needs `round`, `trim_scale` or `to_char`, even where it
  would have been right. An error was first rejected for that reason; a key or hash that differs in silence is worse.
- **Not changed:** places past the 20th are rounded, since an exact number has 38 digits, 18 of them before the point. An
  error would stop sums of decayed weights that are right to 20 places. A number that is sent or stored, also inside
  JSON, has its value but not PostgreSQL's zeros.
- **Test:** `test_text_has_postgres_zeros_or_is_refused` in tests/dialect/test_numbers.py.
