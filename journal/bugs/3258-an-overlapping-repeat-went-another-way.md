# 3258. An overlapping repeat that went another way was called another request

- **Found by** the tester of the core, a model.
- **Shown:** a statement failed under a savepoint in only one of two tries that ran together. The later commit got `22023`.
- **Cause:** the catalog compares only digests, and that try began before it could be led the first one's way.
- **Fix:** a try that had a savepoint gets `40001` there. The next is judged as any repeat is.
- **Test:** `test_a_repeat_that_overlaps_a_try_with_a_failure_is_told_to_run_again` in
  tests/integration/sessions/test_request_ids.py.
