# 3900. Rows that a query put back after a restore are loaded again

- **Found by** the fixer of bug 3514, a model, whose fix also mended it. The fix of bug 3880 undid that.
- **Shown:** a table loaded an object, was copied, and was restored to before the load. An `INSERT` from the copy brought the
  rows back, and `ONLY_NEW` doubled them. 0.3.0 does too.
- **Cause:** a restored table has its version's record, and the catalog does not know where inserted rows come from.
- **Tried first:** doubting the undone objects once any younger rows had come. That stopped plain reloads after any `INSERT`, or
  beside a second feed (bugs 3880 and 3941).
- **Fix,** in part: an operation says whether it may copy rows, and only such a one ends what a restore has proved (bug 3941). Those are
  an `INSERT`, `MERGE` or replacement whose text names a table, a client's load, and a plain `COPY` from a folder for exports.
- **Wrong guess:** that an object which the undone version had loaded is no export of it. Seed 137 of tests/support/restore_model.py loaded one twice.
- **Cost:** if such a statement brings unrelated rows between a restore and the reload, the undone objects get `55000` with the remedy. 0.3.0 loads them.
- **Open** for rows that come back as literal values, by `ONLY_NEW` of an export, or from outside the folders for exports. Those are the very
  commits that bugs 3880 and 3941 need to pass. Also open if 0.3.0 made the restore, for which nothing was tried.
- **Not taken:** comparing the object's rows with the table's. It needs the right to read, misses changed copies, and refuses rows that truly repeat.
- **Test:** `test_undone_rows_that_were_put_back_are_in_doubt` in
  tests/integration/loads/test_records_of_replaced_tables.py, of which two cases are expected to fail.
  So are `test_undone_rows_that_came_back_from_outside_the_folders_for_exports_are_in_doubt` and, for the restores and marks of 0.3.0,
  `test_what_was_undone_before_the_upgrade_is_in_doubt_only_beside_a_copy` in tests/stored_formats/test_old_requests.py.
- **Closed** by the rule of [lapsed objects](../lapsed-objects.md). Any write after the restore now makes the undone objects need `RELOAD`, however their rows came back.
