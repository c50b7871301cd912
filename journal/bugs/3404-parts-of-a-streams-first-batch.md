# 3404. The parts of a stream's first batch needed no commit

- **Found by** the tester of the fixes to loads and repeats, a model.
- **Shown:** they loaded beside an empty `_spark_metadata/`.
- **Cause:** the fix of bug 3289 took a log without batches for none.
- **Fix:** its folder is enough.
- **Limit:** a store shows an empty folder only if its writer left a marker.
- **Test:** `test_a_part_of_a_streams_first_batch_needs_its_commit_too` in
  tests/integration/loads/test_reloads_and_streams.py.
