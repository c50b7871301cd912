# 4420. A statement whose binary parameters were all NULL lost its described types

- **Found by** the tester of clients, a model. 0.3.0 has it too.
- **Shown:** asyncpg with `statement_cache_size=0` read 0 for `cents + coalesce($1, 0)` with `None`, where `cents` was 1999.
- **Cause:** it parses a statement again without describing it. A binary value then showed that the client knew a description, but a NULL did not.
  So the result had the `int8` of a client that was told nothing, which the driver read as the described `numeric`.
- **Fix:** any untyped parameter in the binary format shows that, a NULL too.
- **Not changed:** a client that sends text, and runs a statement by a description from an earlier parse, is not recognised.
- **Test:** `test_a_binary_null_gets_the_types_that_another_parse_described` in tests/differential/test_sent_by_drivers.py.
