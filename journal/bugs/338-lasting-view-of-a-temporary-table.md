# 338. A view of a temporary table was lasting

- **Found by** the tester of the record, a model.
- **Shown:** every other session found the view and got `42P01` from it, and it outlived its table. `OR REPLACE` could
  break a shared view so. No rows leaked.
- **Cause:** nothing looked at the schemas of a view's tables.
- **Fix:** such a view is temporary too, as in PostgreSQL. With a lasting schema in its name, or in place of a lasting
  view, it gets `42P16`.
- **Test:** `test_a_view_of_one_is_temporary_too` in tests/integration/sessions/test_temporary_tables.py.
