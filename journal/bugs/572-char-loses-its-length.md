# 572. char(n) loses its length beside other text

- **Open.** Found by comparing with PostgreSQL 18.
- **Shown:** `'a'::char(2) UNION ALL SELECT 'b'` gives `a` without its padding, and `'a '::bpchar = 'a'` is false.
- **Cause:** a `char(n)` is held without its padding, and a column has one length for all rows.
- **Tried:** `CASE` and `coalesce` in the select list pad each branch. Under a union the padding would then count in
  comparisons. It needs a length for each value.
- **Test:** tests/dialect/test_cases.py, as an expected failure.
