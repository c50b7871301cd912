# A clone's sums doubled when its source dropped the column and was compacted

- **Found by** the tester of summaries, a model.
- **Shown:** after `CLONE`, `DROP COLUMN` and `OPTIMIZE` of the source, the clone's summary gave 2,000 for 1,000. So did the source's
  after a `RESTORE`.
- **Cause:** a step took any compaction to keep the state's rows. This one had left the column out, so the step subtracted NULL, and
  added the clone's values to cells that had them.
- **Fix:** `ChangedRows` reads only versions that have each column as the target has it. Otherwise it tries the state's own version, and
  then gives up for a build. If only another summary's column is lacking, the step goes on without sharing its queries.
  A version that is passed over needs no test: its column can come back only by a `RESTORE`, which is a change of rows if any file differs.
- **Cost:** none was measured. Such a step may now be a build.
- **Test:** `test_files_that_were_compacted_without_a_column` in tests/integration/derived/test_what_steps_tell_apart.py.
