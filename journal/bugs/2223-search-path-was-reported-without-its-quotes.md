# 2223. `search_path` was reported without its quotes

- **Found by** the tester of clients, a model.
- **Shown:** `SHOW` gave `$user, public`, which `SET` refuses, so pgbouncer ended the client when it set that back. A
  schema `"a,b"` was two.
- **Cause:** the value was kept as bare names, and split at every comma.
- **Fix:** names keep the quotes that they need. A request's digest still hashes the bare names, so repeats across the
  upgrade match.
- **Test:** `test_the_search_path_is_reported_as_set_reads_it` and the next, in
  tests/integration/sessions/test_behind_a_pooler.py.
