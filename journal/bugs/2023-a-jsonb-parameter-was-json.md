# 2023. A `jsonb` parameter was taken for `json`

- **Found by** the tester of clients, a model.
- **Shown:** a join with `unnest($1)` or `VALUES ($1)` found no equal document, and `$1 || $2` joined two texts.
- **Cause:** `TypeOfOid` mapped `jsonb` to `JSON`, from before there was such a type.
- **Fix:** it maps it to `jsonb`.
- **Test:** tests/differential/test_declared_parameters.py.
