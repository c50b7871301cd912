# Different sorts, joins and windows were taken for each other

- **Found by** the tester of the fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** `ORDER BY string_agg(s, '' ORDER BY n NULLS FIRST)` sorted by a column without `NULLS FIRST`. The fixer then
  found that `ORDER BY max(s) OVER w` sorted by the column `min(s) OVER w`.
- **Cause:** `GROUP BY` and `ORDER BY` reuse a column that is written alike, and the comparisons left parts out.
- **Fix:** each of the parser's comparisons was read against its node. They now have a window's function, the place of NULLs,
  the kind of a join, `WITH ORDINALITY`, `GROUP BY ALL`, and the names in subqueries, `WITH` and `PIVOT`
  (`zzz-written-expressions-differ-in-every-part.patch`).
- **Cost:** a key with a subquery that spells out `NULLS LAST` in only one of its places now gets `42803`.
- **Test:** tests/dialect/cases/equal_expressions.sql.
