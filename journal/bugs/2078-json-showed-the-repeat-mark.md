# A row's JSON showed the mark of a repeated name

- **Found by** the tester of reports, a model.
- **Shown:** `to_jsonb(r)` of a subquery with two columns `id` had the key `"id\u00011"`.
- **Cause:** a struct needs distinct field names, so it keeps the mark, and both writers of JSON copied it.
- **Fix:** both take the mark off.
- **Test:** tests/dialect/cases/scopes.sql.
- **Cost:** none.
