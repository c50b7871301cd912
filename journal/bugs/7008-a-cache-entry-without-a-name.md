# A new summary made a worker call every small file damaged

- **Found by** the tester of summaries, a model.
- **Shown:** once two unrelated tables had a like summary, a worker gave `XX001` for each new small file until it was restarted.
- **Cause:** a step started from the other table's state, and read that table's map as this one's text. The scan named the column's
  form at its last chunk, but kept it under the first one's name, which was empty. Readers of footers ask for the empty name to mean no form.
- **Fix:** each link is mended. A step starts from another table's state only if the two share a file, and [reads only columns that
  fit](7005-a-step-read-files-without-their-column.md). The form is named at the first chunk. The cache refuses the empty name as an
  unexpected fallback, and drops such an entry from its disk at the start.
- **Cost:** none was measured. A step from an unrelated table read both tables whole, which a build does not.
- **Test:** `test_an_unrelated_table_with_a_like_summary` in tests/integration/derived/test_what_steps_tell_apart.py, and
  `KeepsNothingUnderTheEmptyName` in tests/unit/cache. Nothing tests the entry that 0.5.0 may have left on a disk.
