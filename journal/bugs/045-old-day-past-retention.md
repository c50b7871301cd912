# 45. Deleting an old day conflicted with a load past retention

- **Found by** the tester of writes, a model.
- **Shown:** with a retention of 0, any append since the snapshot gave `40001`.
- **Cause:** the check gave up below the table's floor, though the transaction pins its version.
- **Fix:** it goes on if that version is still kept. Writes that 0.1.0 logged are judged as before.
- **A wrong first try** looked no further than the last change of rows, and so missed a rival's insert whose file had
  been compacted and collected. Below the floor, forgotten compactions now count as changes.
- **Test:** `test_an_old_day_does_not_conflict_with_a_load_past_retention`, and the next for true conflicts, in
  tests/integration/sessions/test_one_snapshot.py.
