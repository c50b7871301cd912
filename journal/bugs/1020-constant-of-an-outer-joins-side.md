# 1020. A summary took an outer join's constant for one that is never NULL

- **Shown:** with `LEFT JOIN (SELECT id, true AS listed FROM items)`, `WHERE listed IS NULL` counted 40,000 rows for
  3,902. Found by reading, before any release had summaries.
- **Cause:** the needs were found with the side's projections inlined, so `listed` read nothing. A summary without the
  join's column then served. `promo = coalesce(listed, false)` also seemed to fix `promo`, so distinct counts were added.
- **Fix:** such a side is not looked into, and so needs the join's column as a whole key. Tested in
  tests/integration/derived/test_summaries.py.
