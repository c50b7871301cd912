# 390. A repeat did not bring back temporary rows that had been discarded

- **Found by** the tester of savepoints and repeats, a model. It came from the fix of bug 366.
- **Shown:** a day was staged, its move failed, and the job emptied the table and went on. When it tried the day again,
  the repeat added nothing, and the move committed no rows.
- **Cause:** any later request's mark on a table passed for having taken the earlier one's rows.
- **Fix:** a table knows whose changes no later request has read. If it is emptied or replaced then, their repeats make
  them again.
- **What failed:** at first the request that had discarded them still counted as made, so a whole job's repeat kept them.
  An earlier tester's random jobs showed that.
- **Cost:** a set's entry for each such request, until the session ends.
- **Test:** `test_a_repeat_brings_back_temporary_rows_that_were_discarded_unread` in
  tests/integration/sessions/test_request_ids.py.
