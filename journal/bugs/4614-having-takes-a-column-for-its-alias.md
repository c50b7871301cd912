# 4614. `HAVING` takes a column for an alias of its name

- **Found by** the tester of the late fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** `SELECT i / 2 AS i FROM t GROUP BY i / 2 HAVING i::int / 2 >= 1` lost a row. So did `i / 2::int` and `i / '2'`. With another alias it gets `42803`.
- **Widened** by the fix of 4562: with `ROLLUP`, and the cast in the columns too, such a query got `42803`, and now has the wrong answer.
- **Cause,** inferred: the expression does not match the key, and `HAVING` then takes the ungrouped `i` for the alias, which PostgreSQL never does.
- **Open,** and no fix was tried: it was found too late to test one. The likely rule is that in `postgres`, a name that `FROM` has is no alias in `HAVING`.
  That would also refuse `sum(x) AS x ... HAVING x > 1`, as PostgreSQL does.
- **Test:** `test_having_takes_no_alias_for_a_column_in_a_respelled_key`, which is expected to fail.
- **Since 0.5.0 it is** fixed: `HAVING` now reads the columns of whatever may be a key, before it looks at aliases. See [the rule for rare spellings](../rare-spellings.md).
