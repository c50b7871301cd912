# 314. A repeat left a later request's rows in its temporary table

- **Found by** the second tester of repeats, a model.
- **Shown:** one session ran day 1, day 2 and day 1 again, each with `CREATE OR REPLACE TEMP TABLE`. The table kept day
  2's rows, with only a notice.
- **Cause:** in the first try's session, any table of that name passed for the first try's (bug 238).
- **Fix:** the session knows which requests have gone into each temporary table, also by way of others that were read to
  make it. A repeat changes just the tables that lack it. A table that is made from nothing, or emptied, has no earlier
  request.
- **Rejected:** asking whether the table was replaced since. A mark that each request makes from the last mark is
  replaced too, and must stay.
- **Left as it was:** a request of nothing but changes to existing temporary tables is never made again, as on a lasting
  table. A table that a request emptied and the client filled again still has that request, since the new rows may be
  the next batch.
- **Cost:** 16 bytes for each request, until the session ends. Bugs 366 and 368 changed how the requests are kept.
- **Test:** `test_a_repeat_after_a_later_request_has_its_own_temporary_table` and the next two, in
  tests/integration/sessions/test_request_ids.py.
