# 348. NaN in a struct arrived as invalid JSON

- **Found by** a developer of clients, a model, from a lead of the tester of clients.
- **Shown:** node's `pg` failed every query whose struct, map or nested list held a NaN or an infinity.
- **Cause:** DuckDB writes them as bare words, which Python's parser takes and JSON lacks.
- **Fix:** they arrive as strings, as from PostgreSQL's `to_json`, and go back as parameters. `COPY`, and
  values of the type `JSON`, are as before.
- **Cost:** Python clients get a string there where they got a float. Such columns' text is read once more.
- **Test:** `nestedFloats` in tests/clients/node_checks.js.
