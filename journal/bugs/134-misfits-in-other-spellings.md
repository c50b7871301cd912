# 134. Misfits in other spellings were loaded changed

- **Found by** the tester of files, a model.
- **Shown:** `9007199254740993.0` became ...992, `2026-01-01+05:00` lost its offset, and `1.5 microseconds` was cut.
- **Cause:** each judge of `text_loss.cpp` knew one spelling.
- **Fix:** a whole number that is written down to its units must show the same digits again, with a point or an exponent
  too; `123456790.0`, which is how a `REAL` prints, still does. A zone is looked for after the date. Each fraction of an
  interval must come out as exactly that part of its unit. A Parquet string now goes into a `BLOB` as its own bytes.
- **Wrong guess:** I took `1.0000001 hours` for a misfit. It is exactly 360 microseconds more.
- **Test:** `test_misfits_in_any_spelling_are_refused` and `test_a_parquet_string_is_no_escape` in
  tests/integration/loads/test_load_exactly.py.
