# 1263. Some queries passed `max_statements`

- **Found by** the reader of row policies, a model.
- **Shown:** a user at the limit could run `FROM t, sys.users`, `query_table('t')` or a long `range`.
- **Cause:** only the text decided whether a query counted.
- **Fix:** the others count once they scan or have taken 2 s, so the user can still look and cancel.
- **Test:** `test_statements_at_once` in tests/integration/access/test_user_limits.py.
