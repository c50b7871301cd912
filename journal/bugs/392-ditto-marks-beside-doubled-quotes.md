# 392. Ditto marks still joined rows beside a doubled quote

- **Found by** a tester of the fixes, a model, as a lead. It is the rest of bug 327.
- **Shown:** a `.tsv` with `5""` in one field and ditto marks in two rows loaded those two as one. So did `fig,"` before
  `pipe,12"`.
- **Cause:** any doubled quote counted as a sign that the file's writer quotes, and any two lines with commas and no like
  numbers passed for an address.
- **Fix:** a doubled quote is no sign in a field without quotes, nor between two ditto marks in rows of several columns
  that fit the table. Two lines that a lone quote opens are a value only after a number, or with spaces after the
  second's commas (src/load/csv/stray_quotes.cpp).
- **Cost:** a valid file whose only sign of quoting is a value of those two shapes now needs `FORMAT csv`.
- **Left open then:** `Al,"Weird` before `Bo,LP 12"` has the bytes of a name and an address, and ditto marks beside a field
  that needs its quotes have those of a value that starts with a line break. Refusing either would refuse exports, as in
  bug 377.
- **Closed** by [one rule](../csv-quotes.md), which replaced every such guess and refuses these files.
- **Test:** tests/integration/loads/test_csv_quotes.py.
