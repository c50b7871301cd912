# 771. A choice between char(n) and other text lost the padding below the select list (fixed)

- **Found by** a model, while it fixed bug 572.
- **Shown:** `SELECT coalesce(code, 'none') ... GROUP BY 1` gave the codes without their padding. So did `DISTINCT`, views,
  `WITH` queries and `VALUES`. `coalesce(name, code)`, which is text, was padded, and `lag(code, 1, 'x')` padded the `x`.
- **Cause:** a choice had no length, and three special cases stood in for one: the outermost select list, comparisons, and
  new tables.
- **Fix:** choices, set operations and `VALUES` get their type by one rule, PostgreSQL's: the first operand that is no
  literal decides. A char of no one length is held without its spaces, and where they show, they come in a second column:
  through joins, `DISTINCT`, `WITH` queries and windows, and through a grouping as one more `min`. The rest is refused.
- **Cost:** that aggregate, only in a query that shows such a key. A cast to text avoids it.
- **Test:** tests/dialect/cases/padded_choices.sql.
