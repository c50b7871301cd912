# 326. A view over `query()` read a struct's new field

- **Found by** the tester of the core, a model. It is the rest of bugs 86 and 231.
- **Shown:** over `query('SELECT s.*, price ...')`, a view gave the field `price` that `s` had gained, not the column.
- **Cause:** only the view's own text was searched for what spreads a struct, so no fields were recorded.
- **Fix:** the text that `query()` parses is searched too. The view then fails, as it does without `query()`.
- **Not changed:** a `REAL`'s default of 2.7 is 2.700000047683716 once the column is a `DOUBLE`. A default is a value
  of its column's type, and later rows equal the earlier ones. The manual now says so.
- **Test:** `test_a_field_that_query_would_spread_takes_no_column_s_place` in tests/integration/queries/test_view_meaning.py.
