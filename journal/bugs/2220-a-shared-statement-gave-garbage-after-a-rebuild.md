# 2220. A prepared statement that a pooler shared gave garbage after a rebuild

- **Found by** the tester of clients, a model.
- **Shown:** behind pgbouncer 1.26, one client had a statement described again after its table got other types. The
  others then read a float's bits as an integer, and stored an integer's as a float.
- **Cause:** each description replaced the promise that later executions were checked against, as if there were one
  client.
- **Fix:** once a named statement has been described in two ways, only a description since the connection was last idle
  counts. Any other use gets `0A000`.
- **Later:** bug 2502 gave parameters another rule.
- **Rejected:** refusing the new description, as PostgreSQL does. psycopg describes every portal, and so goes on
  unharmed after a change.
- **Wrong guess:** that asyncpg's own second try would pass. It sends a Sync between its description and its Bind, where
  another client may get the connection. So it keeps getting `0A000`, as it gets an error from PostgreSQL. The finder's
  script wants rows there, which is more than is promised.
- **Left:** a shared statement keeps the dialect of its first client, as any prepared statement keeps its own.
- **Test:** `test_one_clients_new_description_does_not_count_for_another` and the next, in
  tests/integration/sessions/test_behind_a_pooler.py.
