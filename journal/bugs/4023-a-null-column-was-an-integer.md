# 4023. A bare NULL column of a view or result was an integer

- **Found by** the tester of clients, a model.
- **Shown:** `CREATE VIEW v AS SELECT NULL AS zip` was listed and sent as `integer`. A table made from the listed types stored
  `'007'` as 7.
- **Cause:** DuckDB makes an integer of a NULL that meets no type. Only `CREATE TABLE AS` chose text.
- **Fix:** in `postgres`, results, descriptions, views and new tables share one rule, `WithNullAsText`.
- **Cost:** an older view is still listed with `integer` until it is replaced, though its NULLs arrive as `text`.
- **Test:** tests/dialect/test_sent_types.py.
