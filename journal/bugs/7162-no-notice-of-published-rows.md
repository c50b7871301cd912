# 7162: no notice of rows that another clone brought

- **Found by** the tester of repairs, a model.
- **How it showed.** A job published its clone after a repair's clone was made. The repair's new column was NULL in the job's rows, and
  no notice said so.
- **Cause.** The notice counted rows with a later `_loaded_version` than the clone, but published rows keep an earlier one.
- **Fix.** It counts what each load has grown by. It reads the same files as before.
- **Tests.** `test_a_notice_counts_the_rows_that_a_new_column_leaves_at_its_default` in test_publish.py, and test_random_repairs.py, whose
  model now has a second open clone and checks the notices.
