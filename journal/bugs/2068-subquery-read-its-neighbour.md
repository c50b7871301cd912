# A subquery in `FROM` read its neighbour without `LATERAL`

- **Found by** the tester of reports, a model.
- **Shown:** in `EXISTS (SELECT 1 FROM sales JOIN (SELECT id AS wanted) w ...)`, `id` was the sale's, and not the outer
  query's.
- **Cause:** DuckDB's parser drops the word, and its binder shows each left side to all of the right.
- **Fix:** the parser marks a subquery without `LATERAL`. While it, or a nested join's `ON`, is bound, its query's left
  sides have no rank in the search of bug 2060. They still serve a name that nothing else has.
- **Test:** tests/dialect/cases/scopes.sql.
- **Cost:** none.
