# 41. The repeat of a request with a staging table never succeeded

- **Found by** the testers of writes, of clients and of recorded requests, models.
- **Shown:** `22023` with a temporary table, and `42P01` if the repeat read or described a table that the request
  creates or drops.
- **Cause:** the digest had the session's schema, and a repeat skipped its writes but ran its reads.
- **Fix:** a repeat acts its writes out on the version before the first commit, and discards them, but for new temporary
  tables. Acting them out on the present was rejected: a count after an `INSERT` would show the rows twice. So was
  rewinding before the first write: a client that only looks whether its request committed would be told no. A read that
  misses its tables on one side of the commit tries the other.
- **Test:** the tests `test_a_repeat_...` in tests/integration/sessions/test_request_ids.py, and
  tests/integration/sessions/test_random_requests.py.
- **Cost:** a repeat inside `BEGIN` does its work again.
- **Second fix:** once that version had left retention, an untyped parameter beside a dropped table got `72000`, or
  another type and then `22023`. The request's trace (bug 239) now has the types that its client was told. The test that
  was expected to fail described a statement that its first try had never sent, and was replaced by a true repeat.
- **Third fix:** the second release hashed the session's schema into a request with `CREATE TEMP TABLE`, so its repeat got
  `22023` after an upgrade. The schemas that the history names are now tried (tests/stored_formats/test_old_requests.py).
- **No fix is possible** for a query of such a table, which gets `72000` with the first commit's version: a read outside
  retention must be refused. Changes to a temporary table that existed before are not made again in another session; a
  notice says so.
