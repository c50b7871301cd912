# 681. Drivers hid "already committed" behind the closed connection

- **Found by** a reader of the rule for repeats, a model. No release had it.
- **Shown:** in their transaction blocks, asyncpg and psycopg2 raised `InterfaceError`. psycopg's `executemany` raised an
  error without a code, and pgbouncer once gave `08P01`. A job that repeats after a lost connection would never end.
- **Cause:** `25V01` came as a fatal error. Drivers roll back before they raise, or are still sending.
- **Fix:** it is an ordinary error, and the session ends at its first statement that is no part of a rollback. `40003`
  still ends it at once, since a lost connection means the same.
- **Rejected, untried:** closing when the transaction ends, which would race with a driver's next Sync or `DEALLOCATE`.
- **Test:** tests/clients/test_repeats.py, and `test_a_job_can_roll_back_but_not_go_on_with_a_table_in_doubt`.
