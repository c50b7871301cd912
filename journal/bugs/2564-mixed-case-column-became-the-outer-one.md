# The fix of bug 2060 made a subquery's mixed-case column the outer one

- **Found by** the tester of that fix, a model.
- **Shown:** with `imported("Id", "Status")`, `DELETE FROM orders WHERE id IN (SELECT id FROM imported WHERE status =
  'closed')` emptied the table. PostgreSQL refuses it, and 0.3.0 deleted one row.
- **Cause:** each name was looked up by itself, so one statement had `status` by DuckDB's rule and `id` by PostgreSQL's.
- **Fix:** a name in lower case that would pass over a nearer column in another case gets `42702`, and so a `NATURAL
  JOIN` gets `0A000`. A name with capitals was quoted, and keeps PostgreSQL's meaning. If a select list has a column
  only in another case, `GROUP BY` keeps DuckDB's meaning.
- **Test:** tests/dialect/cases/scopes.sql and tests/dialect/test_letter_case.py.
- **Cost:** such names are refused even where the whole statement is PostgreSQL's. Writing the table helps.
