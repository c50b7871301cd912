# statement_timeout did not end a wait for a thread

- **Found by** the tester of clients, a model.
- **Shown:** under a timeout of 0.3 s, an `INSERT` behind `BEGIN` committed after 3 s.
- **Cause:** only known lone queries had a deadline in the waiting room, and the wait was charged to the request's first
  statement, even a `BEGIN`.
- **Fix:** every waiting request has its timeout as a deadline, and then gets its error on a control thread. The wait is charged
  to the first work, and to a Describe. A budget that is used up fails before the work begins.
- **Test:** the cases `timeout` of tests/integration/limits/test_no_free_thread.py.
