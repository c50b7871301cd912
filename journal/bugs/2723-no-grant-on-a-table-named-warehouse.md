# 2723. No grant could name a table or schema called warehouse

- **Found** by the tester of access, a model.
- **Shown:** `GRANT SELECT ON warehouse.stock` got `42601`.
- **Cause:** `warehouse`, `schema` and `view` were always keywords there.
- **Fix:** they are names before a dot, a comma, `TO` or `FROM`.
- **Test:** `test_a_table_may_be_named_like_a_kind_of_object` in tests/integration/access/test_privileges.py.
