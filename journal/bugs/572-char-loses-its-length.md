# 572. char(n) lost its length in a union with other text (fixed)

- **Found** by comparing with PostgreSQL 18.
- **Shown:** `'a'::char(2) UNION ALL SELECT 'b'` gave `a` without its padding, and `'a '::bpchar = 'a'` was false.
- **Cause:** a `char(n)` is held without its padding, and a column had one length for all rows.
- **Tried:** padding each side. It would then count in comparisons.
- **Fix:** such a column is still held without trailing spaces. If the client gets it, a second column carries the padded
  text up through `UNION ALL`, filters, sorts and limits. Through anything else it is refused.
- **Left:** bug 771.
- **Test:** tests/dialect/cases/lengths.sql.
