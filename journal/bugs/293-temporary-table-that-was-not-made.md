# 293. A repeat reported a temporary table as made, and its name found the lasting one

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** once the source had expired, the job's `DELETE FROM sales` after its repeat emptied `public.sales`. A
  `CREATE ROLE` made later queries read the present, and any temporary table hid recovered errors.
- **Cause:** an error in a write that is acted out was hidden, and only a notice told of the missing table.
- **Fix:** a view that fails takes the name, until it is dropped or replaced like a table. `42P07` from another table of
  the session is passed on. Changes of users, grants and warehouses leave no gap, and errors come from the trace (bug
  239).
- **Rejected:** failing the `COMMIT`. A job that never uses the table again could then not finish.
- **Test:** `test_a_temporary_table_that_a_repeat_cannot_make_still_hides_the_lasting_one` and the next, in
  tests/integration/sessions/test_request_ids.py.
