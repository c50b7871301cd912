# 3563. A table made from a `char(n)` united with a bare NULL keeps the length (open)

- **Found by** the tester of the last fixes, a model, while trying that of bug 3105. 0.3.0 has it too.
- **Shown:** `CREATE TABLE ... AS SELECT code FROM t UNION ALL SELECT NULL` makes a `char(4)`, where PostgreSQL makes a `bpchar`.
  A later short value is padded, and a long one gets `22001`.
- **Cause:** not traced. The NULL does lift the limit of a `varchar(n)` there.
- **Fix:** none was tried.
- **Test:** expected to fail in tests/integration/access/test_neighbours_of_late_fixes.py.
