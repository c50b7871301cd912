# 3289. The parts of a failed batch of Spark were loaded

- **Found by** the tester of clients and outside tools, a model.
- **Shown:** a stream was killed and started again. Spark read each row of its folder once, and Varve some twice.
- **Cause:** only the log in `_spark_metadata/` says which parts count.
- **Fix:** a load reads that log, from its newest batch back, and refuses a part that it lacks (`55000`).
- **Not taken:** refusing the folder, as for Delta, would stop feeds that work. Leaving the part out would drop one that
  another job added.
- **Cost:** a load that meets a batch under way must be run again.
- **Test:** `test_a_part_that_sparks_stream_never_committed_is_not_loaded` and the next, in
  tests/integration/loads/test_files_of_other_writers.py.
