# `MOVE` failed on a ragged array

- **Found by** the fixer of the engine, a model, from a lead.
- **Shown:** `MOVE` past `[[1], [2, 3]]` got `0A000` and ended the transaction, though `FETCH` gives that row.
- **Cause:** `MOVE` encodes the rows that it skips, and chose the binary format, which not every value has.
- **Fix:** it takes the text format.
- **Cost:** numbers and times are slower to write as text. That was not measured.
- **Test:** tests/integration/queries/test_wide_rows.py.
