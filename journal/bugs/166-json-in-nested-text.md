# 166. JSON inside nested text loaded changed

- **Found by** the tester of loads and answers, a model.
- **Shown:** DuckDB's `["12", NULL]` for a `JSON[]` loaded the number 12. Before the fix of bug 130 it was refused.
- **Cause:** DuckDB writes such a list's elements as they are. With a NULL the whole is no JSON, so the reader of
  DuckDB's grammar took the quotes for its own.
- **Fix:** The elements of a list of JSON are taken as they stand.
- **The rest:** Varve wrote a struct or map through DuckDB's cast to JSON, which spells a field's JSON `null` like NULL
  and drops the field's spaces. The load dropped them too. `COPY` now writes such a field as it is spelled, and a load
  takes it so. A `null`, or a value with white space around it, stands between marks that are themselves white space
  (src/pgtypes/embedded_json.h). Query results are as before.
- **Wrong guess:** that no spelling was left for the second null, since a string or a missing key would change what other
  readers get. White space changes nothing for them.
- **Cost:** a tool that rewrites the JSON between export and load loses the marks. Such columns are written by slower
  code, which was not measured.
- **Test:** The last four in tests/integration/sessions/test_nested_text.py.
