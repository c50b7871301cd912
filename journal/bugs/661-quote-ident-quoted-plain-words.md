# 661. quote_ident quoted words that need no quotes

- **Found by** a model, while it went through tools' catalog queries.
- **Shown:** `quote_ident('name')` gave `"name"`. Grafana compares the result with a plain name.
- **Cause:** DuckDB's helper quotes every keyword.
- **Fix:** `QuotedName` quotes only reserved ones, also for `%I` and `regclass`.
- **Test:** "Grafana: columns" in tests/integration/sessions/tool_queries.sql.
