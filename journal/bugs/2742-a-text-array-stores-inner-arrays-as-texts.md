# 2742. A `text[]` column stored inner arrays as texts

- **Found by** the tester of loads and clients, a model.
- **Shown:** `INSERT` or `UPDATE` of `ARRAY[['a', 'b']]` stored `{"[a, b]"}`.
- **Cause:** only a written cast took its operand's dimensions. DuckDB's own cast makes text of anything.
- **Fix:** a cast that would drop a dimension is refused, as it already was for `int[]`.
- **Test:** tests/dialect/cases/rare_spellings.sql.
