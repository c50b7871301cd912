# 3805. A test raced its timeout against the worker's memory

- **Found** by a failed run of CI on a quiet machine, and then in 2 of 9 runs by itself.
- **Shown:** `test_a_timeout_ends_a_function_between_rows[classes]` got `53200` in place of `57014`.
- **Cause:** the test's own. Its 2,000 patterns take 1.8 GB of a worker with 256 MB, so either error was right. The timeout struck
  while they were being made, and never in the loop that the case is about.
- **Fix:** five rows, which fit. The first pattern alone outlasts the timeout.
- **Cost:** none.
