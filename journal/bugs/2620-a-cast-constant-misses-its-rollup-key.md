# A window's cast constant misses its ROLLUP key

- **Found by** the tester of the last fixes, a model.
- **Shown:** `SELECT k, 'x', count(*) OVER (PARTITION BY 'x'::text) FROM s GROUP BY ROLLUP (1, 2)` counts all rows in one
  partition. PostgreSQL and 0.3.0 keep the totals apart.
- **Cause:** zeroed-keys-leave-equal-constants.patch matched a key by its parsed form, so the cast differed. A column and a key
  of `ORDER BY` missed it likewise.
- **Fix:** in all three, a literal goes by its type and value. In `postgres`, a window's `'x'` without a cast matches no key, as
  in PostgreSQL, where it has no type yet.
- **Test:** tests/dialect/cases/clauses.sql.
