# 1021. A summary stored a `char(n)` with its padding

- **Shown:** `WHERE code = 'c1'` found no cell. Found by random queries over more types, before any release had summaries.
  `CREATE SORTED COPY` also refused a `char(n)` column.
- **Cause:** the queries that declare and build derived files were bound as if their rows went to a client.
- **Fix:** both are bound like that of a `CREATE TABLE`. Tested in tests/integration/derived.
