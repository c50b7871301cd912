# 369. A repeat reads a temporary table as its first try left it (open)

- **Found by** the tester of the repeats' fixes, a model. It is the rest of bug 261.
- **Shown:** a request counted its staging table and then emptied it. Its repeat in the same session counted 0 for 5.
- **Cause:** a temporary table keeps no past, so neither side has those rows.
- **Open:** the repeat now sends a notice that the answer differs, which is no fix. Keeping the first try's snapshot
  pinned would hold every table's files for as long as the session lives. Keeping a past of the session's last request
  is the fix left to try.
- **Test:** `test_a_repeat_reads_the_temporary_rows_that_its_first_try_removed` in
  tests/integration/test_request_ids.py, expected to fail.
