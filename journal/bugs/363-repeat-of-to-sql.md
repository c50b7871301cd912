# 363. The repeat of a `to_sql` that had created its table never succeeded

- **Found by** the tester of connectors, a model.
- **Shown:** pandas found the table, left out its `CREATE`, and got `22023`.
- **Cause:** before its first write, a repeat's queries saw the present.
- **Fix:** a query of the catalogs that the first try sent at the same point gets its first answer, by the hash of bug
  261. That needs a `SET` of the ID, since readers may share a connection string.
- **Not changed:** other queries before the first write see the present. They may be a look at what has become of the
  request, and an acknowledged write must show to those.
- **Cost:** such a query does not list a table that was created since, though that was acknowledged.
- **Test:** `test_pandas_repeats_the_request_that_created_its_table` in tests/clients/test_sqlalchemy.py, and
  `test_only_a_repeat_sees_the_catalogs_that_its_first_try_chose_its_writes_by` in
  tests/integration/sessions/test_request_ids.py.
