# 4021. Sequelize read a date as an instant of the day before

- **Found by** the tester of clients, a model.
- **Shown:** in Berlin, a `DATEONLY` of 2024-03-01 reached the application as `2024-02-29T23:00:00.000Z`. `describeTable` failed.
- **Cause:** `pg_type.oid` arrived as `int8`, which node's driver gives as a string. Sequelize filed its parsers under those
  and looked for them by number. `pg_statio_all_tables` was missing.
- **Fix:** in a query of the catalogs, a column that only passes on their OIDs is sent as `oid` (`oid_columns.h`). The plan
  says which those are, not their names. The missing view exists.
- **Not changed:** a computed OID, or a catalog's constant one, is still an `int8`. `sync()` is
  [4211](4211-an-array-of-names-is-one-of-texts.md).
- **Cost:** a program that took these columns for `int8` gets PostgreSQL's type.
- **Test:** tests/dialect/test_sent_types.py.
