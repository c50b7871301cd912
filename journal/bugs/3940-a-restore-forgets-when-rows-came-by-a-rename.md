# 3940. A restore forgets when rows came by a rename

- **Found by** a tester of the late fixes, a model, while trying that of bug 3882.
- **Shown:** after that bug's history, the table was replaced by an empty one, or dropped and made again, and then restored.
  `ONLY_NEW` doubled the rows. It refuses if the restore undoes a `DELETE`. 0.3.0 doubles them; a build from before the fix of
  bug 3514 refused.
- **Cause,** by reading: `ObjectRecorder::Restore` does not carry over the past record's `named`, and the new table has none.
- **Fix:** a restore carries it over. The guess was right.
- **Test:** `test_a_restored_copy_of_staged_rows_stays_in_doubt` in
  tests/integration/loads/test_records_of_replaced_tables.py.
