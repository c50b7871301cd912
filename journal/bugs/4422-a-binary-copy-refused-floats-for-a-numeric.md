# 4422. A binary `COPY` refused asyncpg's floats for a `numeric`

- **Found by** the tester of clients, a model.
- **Shown:** `copy_records_to_table` with 19.99 for a `numeric(10, 2)` got `22P02`, "it would be rounded". So it did in 0.3.0.
- **Cause:** asyncpg sends every digit of the float's binary fraction. Only parameters and literals were read as its shortest form.
- **Fix:** a binary `COPY` does that for a number that is exactly a float and has more places than its column. If the shortest form does not
  fit either, it is still refused, as is any number that is merely near a float.
- **Not shared** with `WrittenNumber::TryExact`, which shortens only beyond 38 digits. 123456789.12 has 32, and a load does not round.
- **Test:** `test_asyncpg_copies_floats_into_numerics` in tests/clients/test_python.py.
