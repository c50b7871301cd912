# A key with a subquery showed its sort key

- **Found by** the tester of the fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** `SELECT (SELECT attrs -> 'c' FROM goods WHERE ...), count(*) ... GROUP BY 1` gave other bytes for each `jsonb`.
  `GROUP BY ALL` ignored the collation of such a key.
- **Cause:** a collated key is shown through a copy of its expression, and a bound subquery cannot be copied.
- **Fix:** the key is bound a second time (`zzz-keys-with-subqueries-show-their-value.patch`).
- **Later:** the fix of bug 3437 computes it once.
- **Test:** tests/dialect/cases/equal_expressions.sql and tests/answers/group_keys.sql.
