# 2033. An unread portal failed a later write

- **Found by** a reader of the journal, a model. It is the rest of bug 376.
- **Shown:** an `INSERT` waited for a slow query that had been bound and never read, and got its timeout.
- **Cause:** so that it would see no later change, such a query was run up to its first rows.
- **Fix:** it is only planned then, which settles its snapshot and settings. It starts when its rows are asked for.
- **Cost:** such a query uses no kept result.
- **Test:** `test_a_write_does_not_wait_for_an_unread_asyncpg_cursor` in tests/clients/test_python.py.
