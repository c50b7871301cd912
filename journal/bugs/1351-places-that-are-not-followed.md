# 1351. Some uses of a quotient are refused, because its places are not followed (open)

- **Found by** a model that read [the rewrite for places](../row-places.md), which brought these refusals.
- **Shown:** `SELECT z FROM t, LATERAL (SELECT n / 7.0 AS y) l, LATERAL (SELECT y / 3 AS z) m` gets `0A000`. So does a quotient,
  average or text of such a number that came through `percentile_disc`, `mode`, an array's subscript, a row's field, a
  correlated `WITH` or a recursive `UNION`. The text of `coalesce(amount, 0)` is alike.
- **Cause:** places are added after subqueries are decorrelated. By then the outer values are keys of the subquery's joins and
  groups, and a companion would have to become a key of each. The others pick a value, and have no way to pick its places.
- **Way out:** `round(x, 10)` or `trim_scale(x)` first, as the error says.
- **Not tried:** following places before decorrelation, where a companion would be one more correlated column.
- **Test:** `test_places_are_followed_everywhere` in tests/dialect/test_row_places.py is expected to fail for the `WITH` queries.
  [Bug 2093](2093-a-quotient-is-refused-after-a-subquery.md) mended the subqueries and the aggregates.
