# 3900. Rows that a query put back after a restore are loaded again

- **Found by** the fixer of bug 3514, a model, whose fix also mended it. The fix of bug 3880 undid that.
- **Shown:** a table loaded an object, was copied, and was restored to before the load. An `INSERT` from the copy brought the
  rows back, and `ONLY_NEW` doubled them. 0.3.0 does too.
- **Cause:** a restored table has its version's record, and the catalog does not know where inserted rows come from.
- **Open.** Doubting the undone objects once younger rows had come stopped plain reloads after any `INSERT`, or beside a second
  feed.
- **Test,** expected to fail: `test_rows_that_came_after_an_object_s_load_may_be_copies_of_it` in
  tests/integration/loads/test_records_of_replaced_tables.py.
