# 1350. A variance of distinct quotients counted equal numbers twice (fixed)

- **Found by** a model that read [the rewrite for places](../row-places.md). No release had it.
- **Shown:** `variance(DISTINCT coalesce(n / 7.0, 1))` gave 1428547623.6, where PostgreSQL gives 1666640005.5.
- **Cause:** the variance got each row's places as a second argument, so `DISTINCT` told 1 from 1.00000000000000000000.
- **Fix:** a window first gives equal numbers of a group the places of one of them. Its cost was not measured. Refusing
  these was tried first, but that also refused variances that had been right.
- **Limit:** under `ROLLUP` that one could be from another group, so it is refused. PostgreSQL has no `DISTINCT` in a window.
- **Test:** `test_equal_numbers_with_other_places_are_not_distinct` in tests/dialect/test_row_places.py.
