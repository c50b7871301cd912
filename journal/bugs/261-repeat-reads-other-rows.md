# 261. Without a fault, a repeat's queries and temporary tables had other rows

- **Found by** the tester who recorded clients' requests, a model.
- **Shown:** a staging table that was filled by the clock was kept with 7 rows for 5. In the first try's session, a request
  that empties its staging table counted 0 rows for 5.
- **Cause:** the repeat had its own `now()`, and found temporary tables as the first try had left them. After a write that
  could not be acted out, queries read the present.
- **Fix:** the trace (bug 239) has the time, each write's count, and a hash of each new temporary table's rows. A repeat
  reports those counts. If its own differs, or a write uses a temporary table that has changed since, later queries read
  what the first try committed. A temporary table with another hash is not kept (bug 293).
- **Second fix:** the trace also has a hash of each query's rows. A repeat tries the query on its own writes and on what
  the first try committed, and answers from the one that gives that hash. So a `uuid()` that is read back and written to
  another table repeats. A temporary table that is too large to read again, or needed no worker, is known by its
  columns' least and greatest values.
- **Cost:** a request with an ID reads the temporary tables that it leaves once more, at its commit. A repeat runs each
  query after its first write up to three times, each with its own timeout. About 20 bytes a query in the catalog, for up
  to 32 KB a request.
- **Still open:** where neither gives the hash, or the client did not read to the end. Values by chance that the request
  itself removed or left in a temporary table are in no version, so nothing can give them again. A kept temporary table
  with other values goes unnoticed if it existed before, or if only its bounds are compared.
- **Rejected:** refusing such queries, since a request with one `uuid()` could then never be repeated. Keeping the
  queries' rows would break retention. A seed does not help, as workers draw in any order.
- **Test:** `test_a_repeat_has_its_first_trys_clock_and_counts` and the next two, and
  `test_a_repeat_reads_the_values_that_chance_gave_its_first_try` and the next, in tests/integration/sessions/test_request_ids.py.
  `test_a_repeat_reads_the_values_by_chance_that_its_first_try_then_removed` is expected to fail.
