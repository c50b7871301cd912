# 2544. Forgotten objects passed for unrecorded ones

- **Found by** the tester of the fixes to loads, a model. A new object with the content of one that 0.3.0 had loaded and
  forgotten got `55000`. It was never released.
- **Cause:** the check of bug 2125 needs the load's entries to live on.
- **Fix:** it leaves out loads from before the table last forgot objects, and runs only if the new load has rows.
- **Test:** `test_the_content_of_an_object_that_an_earlier_release_forgot_may_come_again` in
  tests/stored_formats/test_old_requests.py.
