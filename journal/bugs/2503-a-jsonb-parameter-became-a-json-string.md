# 2503. A `jsonb` parameter became a JSON string

- **Found by** a tester of these fixes, a model. It came from the fix of bug 2023; no release had it.
- **Shown:** in the dialect `duckdb`, `to_json($1)` and `json_object('k', $1)` quoted the document. `$1['a']` was
  refused in both dialects.
- **Cause:** the parameter had become a `jsonb`, which DuckDB's functions take for text (bug 2227), and which had no
  subscripts.
- **Fix:** in DuckDB's dialect it is `JSON` again, though normalised. A `jsonb` takes PostgreSQL's subscripts.
- **Test:** `test_in_duckdbs_dialect_a_jsonb_is_json` and `test_it_gives_the_same_values`, in
  tests/differential/test_declared_parameters.py.
