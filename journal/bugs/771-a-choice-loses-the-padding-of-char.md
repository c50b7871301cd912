# 771. A choice between char(n) and other text loses the padding below the select list (open)

- **Found by** a model, while it fixed bug 572.
- **Shown:** `SELECT coalesce(code, 'none') ... GROUP BY 1` gives the codes without their padding.
- **Why it stays:** the fix of 572 would refuse this common query. Carrying the padding through a grouping needs one more
  aggregate, which was not built.
- **Test:** tests/dialect/test_cases.py, as an expected failure.
