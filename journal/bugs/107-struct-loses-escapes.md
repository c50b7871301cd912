# 107. A struct parameter lost its JSON escapes

- **Found by** the tester of clients, a model.
- **Shown:** a line break was stored as `n`.
- **Cause:** JSON was read as DuckDB's spelling of a struct.
- **Fix:** parameters use the strict reader of loads, and so do literals with a JSON escape. A `json` parameter that is
  used as a nested value is read as one: the crossed test showed that it was compared as text.
- **Test:** `test_nested_values_go_back_as_they_arrive` and its neighbours in tests/integration/sessions/test_sent_values.py.
- **Cost:** a statement with a `json` parameter is bound once more, unless it is a query whose types are kept.
