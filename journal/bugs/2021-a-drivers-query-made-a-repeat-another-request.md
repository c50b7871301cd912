# 2021. A driver's own query made a repeat another request

- **Found by** the tester of clients, a model.
- **Shown:** after 50 inserts, asyncpg or JDBC on a new connection looked a type up, which the first try had not. The
  repeat got `22023`.
- **Cause:** only the first 32 writes had milestones, and "not known" was taken for "different".
- **Fix:** there is also a milestone before each new kind of write, since that is where drivers fill their caches. Where
  there is none and need be none, a query that reads no table of users is answered, and the commit judges.
- **Rejected:** a milestone for every write, which a few large batches would let crowd out all others' records. Bug 2380
  later gave those room of their own, in place of the kinds.
- **Test:** `test_a_drivers_own_query_makes_no_other_request_of_a_repeat` and the next, in
  tests/integration/sessions/test_request_ids.py.
