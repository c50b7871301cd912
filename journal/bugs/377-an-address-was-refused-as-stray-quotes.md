# 377. An address of two lines was refused as stray quotes

- **Found by** a tester of the fixes, a model. It came from the fix of bug 327.
- **Shown:** `1,"Acme Ltd` before `12 Oak St, Reno"` got 22P04, even in Varve's own export, or beside 998 quoted rows.
- **Cause:** whatever began with a digit counted as a number, and neither the table's types nor quoted fields of one
  line counted as signs.
- **Fix:** the file is CSV if a line, taken as a row, does not fit a column of numbers or times, or if most records
  have a quoted field. `1` is no longer like `12 Oak St`, and a note's lines are known by the spaces after their commas.
- **Rejected:** one quoted field as a sign. A title such as `"Heroes"` would let ditto marks join rows again.
- **Test:** `test_quotes_that_a_writer_made_hold_lines` and `test_the_table_s_types_settle_what_quotes_are` in
  tests/integration/loads/test_load_exactly.py.
- **Cost:** one more pass over a file that would otherwise be refused.
