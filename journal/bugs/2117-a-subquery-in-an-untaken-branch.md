# 2117. A subquery in a branch that no row takes failed

- **Found** again by the reader of the journal, a model. It is the rest of bug 337.
- **Shown:** `CASE WHEN n = 4 THEN (SELECT max(s::INT) FROM t) END` got `22P02` though no `n` was 4. And
  `CASE WHEN jsonb_typeof(j) = 'array' THEN (SELECT count(*) FROM jsonb_array_elements(j)) END` failed for the objects.
- **Cause:** an uncorrelated subquery is a join below its `CASE`, so it runs whatever the rows choose. A correlated one tested
  "this row reaches me" only in its `WHERE`, after its `FROM` had computed with the outer row.
- **Fix:** the outer rows are tested where they enter the subquery (`zz-unreached-subqueries-compute-nothing.patch`). A statement
  with subqueries in branches that still meets a bad value runs again with an error in the place of each, and gets back one
  whenever a row reaches its error (`src/sql/run/lazy_branches.cpp`).
- **Cost:** such a statement may run once more for each of those subqueries before it answers or fails. One that has already
  sent rows cannot start again and fails as before (bug 2961).
- **Test:** the last three cases of `tests/answers/guards.sql`.
