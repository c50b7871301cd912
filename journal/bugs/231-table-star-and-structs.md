# 231. A `SELECT t.*` view failed when a struct gained a field

- **Found by** a tester, a model, as a lead.
- **Shown:** `42703`, after the table was replaced.
- **Cause:** Any qualified star was taken to spread a struct, which fixes the fields of all structs (bug 86).
- **Fix:** A star of a table in its own `FROM` spreads none. Any `unnest` still counts as spreading.
- **Test:** `test_a_table_s_star_spreads_no_struct` in tests/integration/queries/test_view_meaning.py.
