# 330. Deep JSON did not load back from a text export

- **Found by** a developer, a model. It came from the fix of bug 206.
- **Shown:** a stored value of 1,001 levels was exported, but its file got "is not a valid JSON". Inside a struct, the
  export got `54001`.
- **Cause:** the load used DuckDB's cast, which refuses what JSON's functions could not walk.
- **Fix:** a load of text only validates JSON, at any depth, as one of Parquet does. The writer of bug 166 parses none.
- **Test:** `test_json_that_is_too_deep_to_compute_with_comes_back` in tests/integration/sessions/test_nested_text.py.
