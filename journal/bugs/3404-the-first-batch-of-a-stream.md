# 3404. The parts of a stream's first batch load without its commit

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** a part beside an empty `_spark_metadata/` loads. If its batch fails, the repeat has its rows too.
- **Cause:** the check of bug 3289 takes a log without batches for no log.
- **Fix:** none has been tried.
- **Test:** `test_a_part_of_a_streams_first_batch_needs_its_commit_too` in
  tests/integration/loads/test_reloads_and_streams.py, which is expected to fail.
