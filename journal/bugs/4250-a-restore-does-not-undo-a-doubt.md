# 4250. A restore takes back a copy, but not its doubt

- **Found by** the tester of restores and pasts, a model, while trying the fix of bugs 3900 and 3941, which caused it.
- **Shown:** a restored table reloaded an object, got rows by `INSERT ... SELECT`, and was restored to before both. `ONLY_NEW` then got
  `55000` for that object. 0.3.0 loads it.
- **Cause:** a statement that may copy rows erased the record's notes of restores, for all versions.
- **Fix:** it adds a note of its own, an empty range at its version. Like a restore's, that counts unless a later restore has undone it, and while
  it counts, no earlier one does. So a restore that brings the copy back brings the doubt back too.
- **Cost:** the first copy after each restore takes one of the record's 100 notes. Losing old notes only adds doubts. No format changes.
- **Test:** `test_a_restore_takes_back_a_copy_s_doubt_with_its_rows` in tests/integration/loads/test_records_of_replaced_tables.py.
