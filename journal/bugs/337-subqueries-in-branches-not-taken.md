# 337. A subquery failed for rows that did not take its branch

- **Found by** the developer of answers, a model, from a tester's lead.
- **Shown:** `CASE WHEN (SELECT count(*) ...) = 1 THEN (SELECT name ...) END` got `21000`, and a cast of the outer row's
  text in such a subquery `22P02`.
- **Cause:** a subquery becomes a join, which runs before the `CASE`.
- **Fix:** in `CASE`, `COALESCE` and under an aggregate's `FILTER`, a correlated subquery that could fail gets "this row
  reaches me" as a further condition, as in bug 294. An uncorrelated one is checked for a second row where its value is
  read (when-guards-its-subqueries.patch). A condition that is random, or fails there, sets no row aside.
- **Checked:** of 1,500 random statements with nested branches, 193 failed that PostgreSQL answers, and now none. Of
  another 2,000, four still did. No rows differed.
- **The same for `MERGE`:** its clauses are planned as one `CASE` (merge-scopes.patch). The operand of `IN (SELECT ...)`
  and what a total computes from its aggregates are guarded too.
- **Later:** what such a subquery computes before its own `WHERE`, or without the outer row, was left until
  [2117](2117-a-subquery-in-an-untaken-branch.md).
- **Tried:** making an uncorrelated subquery that parses text depend on "this row reaches me". That gave the right
  answers, but the outer rows were then shuffled by one flag. `CASE ... WHEN id IN (SELECT code::INT ...)` over 10 million
  rows took 260 ms for 19.
- **Cost:** those subqueries need a further column, and their join is no longer simplified.
- **Test:** "a subquery raises nothing for a row that does not take its branch" in tests/answers/guards.sql.
