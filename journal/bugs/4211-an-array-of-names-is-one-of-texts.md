# 4211. An array of a catalog's names is one of texts (open)

- **Found by** the tester of clients, a model, as part of [4021](4021-sequelize-read-a-date-as-an-instant.md).
- **Shown:** Sequelize's `sync()` throws "text.replace is not a function" when it lists a table's indexes.
- **Cause:** `array_agg(attname)` arrives as `text[]`, which node's driver parses. Sequelize expects the unparsed text of a `name[]`.
- **Not tried:** a fix. The catalogs do not record which of their texts are names, and no result has that type. It would have
  to be followed through aggregates, unlike an OID.
- **Test:** the last case of tests/dialect/test_sent_types.py, expected to fail.
