# 2501. A repeat whose driver had kept a statement was another request

- **Found by** a tester of these fixes, a model. It is the rest of bug 2020.
- **Shown:** under a savepoint, asyncpg's `INSERT` got `42P01`, and the job created the table and inserted again. Its
  repeat on that connection got `22023`.
- **Cause:** the first try had failed at its description, and only a description failed alike. The repeat sent none.
- **Fix:** an execution fails alike too.
- **Test:** `test_a_description_that_failed_under_a_savepoint_fails_alike_in_the_repeat` in
  tests/integration/sessions/test_request_ids.py.
