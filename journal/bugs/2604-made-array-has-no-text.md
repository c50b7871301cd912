# 2604. The fix of bug 2066 refused the text of an array that a query made

- **Found by** the tester of that fix, a model.
- **Shown:** after `CREATE TABLE made AS SELECT array_agg(amount) AS a`, `a::text` and `a[1] / 3` got `0A000`. 0.3.0 gave
  PostgreSQL's answers.
- **Cause:** the column is a `numeric(38, 20)[]`, so that later values are not rounded, and arrays stored no places.
- **Fix:** it keeps one count for each row, in the hidden column that a number has: each element has that many places, or more if
  its value needs them (`inner_places.h`). That fits `{2.50,10.00}` and `{1.256,5}`.
- **Not chosen:** the old type would round later values in silence. A list of places would change every reader of that column.
- **Still refused:** the text of a row such as `{1.50,5}`, or of one that a load added. That is part of bug 1351.
- **Cost:** an integer for each row of such a column.
- **Test:** tests/dialect/cases/inner_places.sql, and `test_an_array_that_a_query_made_keeps_them_through_rewrites`.
