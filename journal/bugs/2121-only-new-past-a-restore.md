# 2121. A load with `ONLY_NEW` committed past a `RESTORE` without its objects

- **Found by** the tester who checked a record of requests, a model. It left out an object that the restore had just
  unrecorded.
- **Cause:** only `FORGET_DELETED` marked the record as having lost entries.
- **Fix:** a restore takes entries out by the same function, so the load gets `40001`, and a single statement starts
  over. Writes with rules 3 replay as before.
- **Test:** `test_a_load_loses_to_a_restore_that_takes_back_what_it_passed_over` in
  tests/integration/loads/test_only_new.py.
