# 3563. A table made from a `char(n)` united with a bare NULL keeps the length

- **Found by** the tester of the last fixes, a model, while trying that of bug 3105. 0.3.0 has it too.
- **Shown:** `CREATE TABLE ... AS SELECT code FROM t UNION ALL SELECT NULL` makes a `char(4)`, where PostgreSQL makes a `bpchar`.
  A later short value is padded, and a long one gets `22001`.
- **Cause:** one length stood both for the padding that all values have and for the limit that their type declares. Only arrays
  told those apart. So `CASE` without `ELSE`, `max`, `lag` and `unnest` had the bug too.
- **Fix:** every text has both (`KnownShapes::Declares`). Four special cases for `varchar` went, of which some lifted a limit that
  PostgreSQL keeps, as for a scalar subquery.
- **Cost:** such a column is a `bpchar`, so it prunes no files and is no key of a summary until the query casts it. Existing
  tables keep their types.
- **Test:** `test_a_computed_column_has_a_length_only_where_postgres_declares_one` in tests/dialect/test_stored_padding.py, and
  tests/integration/access/test_neighbours_of_late_fixes.py.
