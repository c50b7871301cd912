# 830. A choice between char(n) and other text loses its padding in a subquery (open)

- **Found by** a model that compared statements with PostgreSQL.
- **Shown:** `CASE WHEN n = 1 THEN n::char(3) ELSE 'x' END` is padded in the outermost select list, but not when it is
  read from a subquery.
- **Cause:** a `char(n)` is held without its spaces, and such a column has no one length to pad to.
- **Mended:** `octet_length` counts the padding. A table made from a choice between a `char(n)` column and constants is
  refused, since as text it would either lose the spaces or compare by them.
- **Rejected:** an error in subqueries too. It would refuse the common `coalesce(code, 'n/a')` in reports.
- **Test:** tests/dialect/test_padding.py is expected to fail.
