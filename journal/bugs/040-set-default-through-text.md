# 40. `SET DEFAULT` cast through text

- **Found by** the tester of writes, a model.
- **Shown:** `5::BIT` gave an `INT` the default 101, and `true` was refused.
- **Cause:** the constant was parsed as the default of a `VARCHAR` column.
- **Fix:** it keeps its own type until the column's is known.
- **Test:** `test_set_default_casts_as_create_table_does` in tests/integration/writes/test_table_options.py.
