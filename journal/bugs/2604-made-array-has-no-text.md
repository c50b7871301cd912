# The fix of bug 2066 refuses the text of an array that a query made

- **Found by** the tester of that fix, a model.
- **Shown:** after `CREATE TABLE made AS SELECT ARRAY[amount, NULL] AS a`, `a::text` gets `0A000`. 0.3.0 gave
  PostgreSQL's text.
- **Cause:** the column is a `numeric(38, 20)[]`, so that later values are not rounded, and arrays store no places.
- **Fix:** none yet. The old type would round later values in silence. Cast the array to `numeric(p, s)[]` in the query.
- **Test:** an expected failure in tests/dialect/cases/inferred_types.sql.
