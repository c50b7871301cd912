# A `jsonb` inside a struct became a string

- **Found by** the tester of clients, a model.
- **Shown:** `SELECT {'d': details}` arrived with the document in quotes, and `to_json(orders)` stored it so in
  `duckdb`.
- **Cause:** DuckDB's writer of JSON, and the one for results, knew only `json`.
- **Fix:** both know `jsonb` too.
- **Test:** tests/dialect/test_jsonb.py.
- **Cost:** none.
