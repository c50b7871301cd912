# 7025: The rebuild that `VACUUM` asked for dropped defaults and `NOT NULL`

- **Found by** the tester who followed the manual for a retailer's week, a model.
- **How it showed.** `VACUUM` said to rebuild a table that had dropped a column. The feed then stored NULL in place of a default.
- **Cause.** The report and the manual prescribed `CREATE OR REPLACE TABLE ... AS`, which makes its columns from a query's result.
- **Fix.** `VACUUM` rewrites the files itself. A replacement by a query gives a notice of what it ends. The recipes for a change of type, a
  large change and a new order keep the table.
- **What failed.** A file's statistics nearly tell its columns, but a column of arrays with some NULLs has the same facts as one that is
  absent. So a file counts if it is no younger than the table's last change of columns, or than the table.
- **Cost.** A table that has ever dropped a column is rewritten whole by its first `VACUUM` after any change of its columns.
- **Tests.** `test_it_rewrites_the_files_that_may_have_dropped_columns` and `test_a_rebuild_gives_a_notice_of_what_it_ends` in test_vacuum.py.
