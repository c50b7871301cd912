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
- **Left by that:** where neither gives the hash, or the client did not read to the end. Values by chance that the request
  itself removed or left in a temporary table are in no version, so nothing can give them again. A kept temporary table
  with other values goes unnoticed if it existed before, or if only its bounds are compared.
- **Rejected:** refusing such queries, since a request with one `uuid()` could then never be repeated. Keeping the
  queries' rows would break retention. A seed does not help, as workers draw in any order.
- **Closed** with its whole kind: [a repeat is never executed](../repeats.md), so it shows no rows and leaves no table.
- **Test:** `test_a_query_after_a_skipped_write_is_told_of_the_commit` in
  tests/integration/sessions/test_request_ids.py.
