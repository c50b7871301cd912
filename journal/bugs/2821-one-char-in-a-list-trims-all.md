# 2821. One `char(n)` in an `IN` list made all trailing spaces vanish

- **Found by** the fixer of the dialect, a model.
- **Shown:** a random statement, `label NOT IN (code::text, 'ab ', code)`, lost two rows.
- **Cause:** the operand and the quoted values were trimmed once for the whole list, while PostgreSQL compares with each
  item by its own type.
- **Fix:** `IN` and `BETWEEN` become single comparisons if an item is a `char` and the operand is none.
- **Test:** tests/dialect/cases/typed_arrays.sql.
