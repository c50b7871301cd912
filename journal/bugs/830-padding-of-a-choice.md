# 830. A choice between char(n) and other text lost its padding in a subquery (fixed)

- **Found by** a model that compared statements with PostgreSQL.
- **Shown:** `CASE WHEN n = 1 THEN n::char(3) ELSE 'x' END` was padded in the outermost select list, but not when it was
  read from a subquery.
- **Cause and fix:** those of bug 771. A table made from such a choice is refused, since as text it would either lose the
  spaces or compare by them.
- **Rejected:** an error in subqueries. It would refuse the common `coalesce(code, 'n/a')` in reports.
- **Test:** tests/dialect/cases/padded_choices.sql.
