# 2221. A `COPY` beside a change of columns filled the wrong ones

- **Found by** the tester of clients, a model.
- **Shown:** another session dropped and added a column while the data was sent. The fields went by position to the new
  columns; binary ones were read as the new types.
- **Cause:** the statement takes its snapshot once the data has arrived, and nothing compared that with what the client
  had been answered.
- **Fix:** where the data does not name its columns or types, the fields' meaning is noted when it is asked for. Each
  try compares that, and gets `40001` if it differs.
- **Cost:** a binary `COPY` with a list of columns looks its table up once more.
- **Test:** `test_a_copy_does_not_read_its_data_for_other_columns` in tests/integration/writes/test_schema_changes.py.
