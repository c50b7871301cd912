# 3283. A named index of pandas was dropped

- **Found by** the tester of clients and outside tools, a model.
- **Shown:** after `set_index('year')` in pandas 3, a new table had no such column, and nothing said so.
- **Cause:** pandas keeps an index of evenly spaced integers only as a note in the footer.
- **Fix:** a load computes that column if the note fits the file's number of rows, as pandas does. A table without it leaves
  it out with a notice, so loads that worked go on.
- **Test:** `test_a_named_range_index_of_pandas_is_a_column_if_it_is_of_this_file` in
  tests/integration/loads/test_files_of_other_writers.py.
