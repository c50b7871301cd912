# 4554. One refused mark left all array parameters described as `text[]`

- **Found by** the tester of the fixes to SQL, a model. The fix of [4550](4550-each-array-parameter-bound-its-statement-again.md) caused it, and no release had it.
- **Shown:** `SELECT array_agg(DISTINCT x = ANY($2)) FROM t WHERE c = ANY($1)` described `$1` as `text[]`, though `c` is a `char(4)`. A client that then
  declared that type missed its padded rows. So it was with `grouping()`, and with a key that `HAVING` repeats.
- **Cause:** each use had its own label, so two copies of one expression no longer matched. The marked statement was refused, and no array got a kind.
- **Fix:** the second, plainer try labels an `ANY` by its text, so what is written alike stays alike.
- **Rejected:** such labels in the first try too. The same text can mean columns of two kinds in two subqueries, and then the first use would not decide.
- **Limit,** from reading: copies that are spelled apart, as `t.x` and `x`, still do not match.
- **Test:** `test_arrays_get_their_kinds_where_expressions_must_be_alike`. Its four cases failed without the fix.
- **Cost:** none for a statement whose first try binds.
