# 130. Nested strings with a bracket were changed

- **Found by** the tester of files, a model.
- **Shown:** `[{"t": ":-} that's it"}]` was stored as `:-} thats it`.
- **Cause:** parsed JSON was written again as DuckDB's text, whose parser does not follow quotes inside an inner
  bracket.
- **Fix:** `pgtypes/nested_text.cpp` takes a text apart once, by PostgreSQL's grammar, JSON or DuckDB's, into a vector
  of scalars' texts, and only those are cast. The plain cast from text has a patch of its own.
- **Test:** `test_what_copy_writes_comes_back`, `test_duckdbs_own_text_comes_back` and
  `test_a_cast_through_text_keeps_quoted_brackets` in tests/integration/sessions/test_nested_text.py.
