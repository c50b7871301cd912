# A quoted array was rounded to its neighbour's scale

- **Found by** the tester of the dialect, a model.
- **Shown:** `tiers @> '{2.504}'` held for `{2.50}`, and a `DELETE` took the row.
- **Cause:** `KeepQuotedDigits` tried the text with DuckDB's cast, which knows no braces, and the dialect's own
  operators cast to the neighbour's type.
- **Fix:** it reads the array with the one reader of quoted arrays, and gives it the type that its own digits need.
  Those operators, and any function that takes an array, go through it.
- **Test:** tests/dialect/cases/quoted_values.sql.
- **Wrong guess:** the stand-in for an untyped parameter is also a quoted number. Reading it as one made such parameters
  text, which tests/differential/test_parameters.py caught.
- **Cost:** none.
