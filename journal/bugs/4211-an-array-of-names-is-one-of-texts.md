# 4211. An array of a catalog's names was one of texts

- **Found by** the tester of clients, a model, as part of [4021](4021-sequelize-read-a-date-as-an-instant.md).
- **Shown:** Sequelize's `sync()` threw "text.replace is not a function" when it listed a table's indexes.
- **Cause:** `array_agg(attname)` arrived as `text[]`, which node's driver parses. Sequelize expects the unparsed text of a `name[]`.
- **Fix:** what follows the catalogs' OIDs through a plan follows their names too, and an `array_agg` of those is sent as `name[]`. A cast to
  `text` ends that, as in [4311](4311-an-oid-cast-to-bigint-stays-an-oid.md). Sequelize 6 now syncs a table with an index twice, and lists the same indexes as with PostgreSQL.
- **Not changed:** a single name, and `ARRAY(SELECT attname ...)`, are still texts. Sequelize's `create` needs `returning: false`.
- **Cost:** a program that had node's driver parse such an array gets its text, as with PostgreSQL.
- **Test:** cases of `test_as_in_postgres` in tests/dialect/test_sent_types.py.
