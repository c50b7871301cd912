# A quoted value in a `UNION` changed the column's type

- **Found by** the tester of the dialect, a model.
- **Shown:** beside dates, `'2026-03-01T00:00:00Z'` made the column a timestamp, and 28 February was stored in New York.
  A value that could not be read made it text.
- **Cause:** `ReadQuotedColumn` chose a type by the value's spelling, and fell back to text.
- **Fix:** in `postgres`, each operation gives a quoted value the type of its other branch, or fails. Only text that
  PostgreSQL surely cannot read either, such as `'Total'` under numbers, still makes the column text.
- **Test:** tests/dialect/cases/quoted_values.sql.
- **Cost:** `'1/5/2026'` beside dates, `'Infinity'` beside numerics and `'on'` beside booleans now get the error that
  their casts get.
