# 664. A varchar without a length was listed as text (fixed)

- **Found by** a model, while it compared the catalogs with PostgreSQL's.
- **Cause:** a column stored its length, but not which of the two names it was declared by. Values were thought to be
  the same, but beside a `char(n)` only text's trailing spaces count, so a join lost rows too.
- **Fix:** the greatest length stands for none, so no field was added. Older columns stay `text`.
- **Test:** tests/dialect/cases/lengths.sql.
