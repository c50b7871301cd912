# 403. The fields of a row all had the empty key in JSON

- **Found by** the tester of clients, a model.
- **Shown:** `(sku, qty)` arrived as `{"":"A7","":3}`, of which psycopg and node keep the last field.
- **Cause:** DuckDB takes the fields' empty names for keys.
- **Fix:** they are `f1`, `f2` and so on, as in PostgreSQL (rows-have-keys-in-json.patch, src/pgtypes/embedded_json.cpp).
- **Cost:** the text of `to_json` of a row, and so its hash, differs from the last release's.
- **Test:** `test_the_fields_of_a_row_have_keys` in tests/integration/queries/test_json_meaning.py.
