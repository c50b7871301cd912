# 2018. `MERGE` took unmatched rows for matched

- **Found by** the tester of changes, a model. 0.2.0 has it too.
- **Shown:** with `WHEN NOT MATCHED BY SOURCE` and a subquery in a term of `ON` that reads both tables, `WHEN MATCHED`
  deleted or blanked the rows that nothing matched. Some such statements got `XX000` instead.
- **Cause:** the binder planned the join, took the topmost operator with two inputs for it, and put the source's marker
  on one of those. Such a subquery is planned above the join, so the marker said nothing about the source.
- **Fix:** the source gets its marker before the join is planned, by a step that leaves its columns their bindings. The
  search and the rewriting of bindings are gone (merge-source-has-its-marker.patch).
- **Cost:** such a `MERGE` has one more step over its source's rows.
- **Test:** the last two cases of tests/answers/merge.sql, and tests/differential/test_random_changes.py, which compares
  random `MERGE`, `UPDATE` and `DELETE` with PostgreSQL.
