# A CSV load stored an empty bit string as NULL

- **Found by** the tester of writes, a model.
- **Shown:** `""` in a `varbit` column became NULL, where PostgreSQL stores an empty bit string.
- **Cause:** `TextSql` made NULL of `""` for every type but text, `bytea` and some enums.
- **Fix:** it leaves `""` to the cast for each type that has an empty value in PostgreSQL. DuckDB's bit strings have none, so the load gets `22P02`, as `INSERT` does.
- **Cost:** a file that quotes its NULLs in such a column is now refused.
- **Test:** `test_an_empty_bit_string_does_not_become_null` in tests/integration/loads/test_odd_names_and_values.py.
