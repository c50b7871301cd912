# 347. `statement_timeout` missed a long `FETCH`, and summed a portal's parts

- **Found by** a developer of clients, a model, from a lead of the tester of clients.
- **Shown:** under 500 ms, `FETCH ALL` ran for 11 s and succeeded. An asyncpg cursor over the same query, in parts of 1,000
  rows, got `57014` after 162,000.
- **Cause:** a cursor's time began anew for each batch inside a `FETCH`, and a portal's never did.
- **Fix:** the protocol says when the client asks for another part. Each has the timeout that is then set, as in
  PostgreSQL.
- **Test:** `test_the_timeout_counts_the_whole_of_a_fetch` in tests/integration/cluster/test_truthful_reports.py, and
  `test_each_part_of_an_asyncpg_cursor_has_its_own_timeout` in tests/clients/test_python.py.
