# 131. PostgreSQL's text for a composite value was misread

- **Found by** the tester of files, a model.
- **Shown:** `(1,)` gave an empty string for the NULL, `(1,rock'n'roll)` lost its apostrophes, and `\x00ff` became three
  bytes.
- **Cause:** whatever was no JSON went to DuckDB's cast, which reads round brackets by its own rules.
- **Fix:** the parser of bug 130. Round brackets are PostgreSQL's unless they hold a space outside quotes, which only
  DuckDB writes. Arrays of several dimensions and of composites load. An escape that DuckDB never writes is refused, so
  text that is nearly JSON is no longer read by another grammar.
- **Cost:** in JSON, `\x00ff` is two bytes for PostgreSQL and three for DuckDB, so it is refused. Varve itself now
  writes those three as `\x00\x66f`.
- **Test:** `test_each_grammar_means_what_its_writer_meant` and `test_any_other_text_is_refused` in
  tests/integration/sessions/test_nested_text.py.
