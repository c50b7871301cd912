# 324. A portal saw the writes that followed its Bind

- **Found by** a developer of clients, a model, beside bug 321.
- **Shown:** with asyncpg, `await db.cursor("FROM t")`, `DELETE FROM t` and then the first fetch gave no rows. PostgreSQL
  gives all. An error inside a later savepoint removed such a cursor too.
- **Cause:** a portal's query started at its first Execute, which asyncpg sends only at the first fetch.
- **Fix:** bound queries start before any other statement but a query. Starting at the Bind would plan before it is known
  whether the client will ask for a description.
- **Cost:** see bug 376.
- **Test:** `test_an_asyncpg_cursor_reads_what_was_there_when_it_was_opened` in tests/clients/test_python.py.
