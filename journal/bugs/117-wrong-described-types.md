# 117. Describe gave wrong types

- **Found by** the tester of clients, a model.
- **Shown:** `text` for the parameter of `id + $1` or `LIMIT $1::INTEGER`, and `int4` for `name || $1`.
- **Cause:** a second cast cancelled the first, an operator gave no type, and the sample of text was NULL.
- **Fix:** the first cast decides, an operand takes the type that a literal would, and text is sampled as `1` before
  NULL. An integer operand still takes a fraction that comes as text.
- **What failed:** the first form described a parameter as `text` if two operators gave it different types. Comparing
  90 queries through asyncpg with the release showed it; it now takes a type that holds both.
- **Test:** `test_described_types` in tests/integration/sessions/test_sent_values.py; asyncpg in tests/clients/test_python.py.
- **Cost:** like PostgreSQL's, `cents * $1` is described with an integer, so with asyncpg a fraction needs a cast.
  The driver itself cuts it otherwise. The release happened to describe some such operands as `numeric`.
- **Later:** it is `numeric` again; see bug 192.
