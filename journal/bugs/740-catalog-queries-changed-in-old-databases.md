# 740. Queries of only the catalogs changed their answers in old databases

- **Found by** a reader of the dialect, a model, before any release. It ran about 900 statements and views on 0.2.0 and
  on an upgraded database.
- **Shown:** a view with `regexp_matches(column_name, 'a')` over `information_schema.columns` gave 3 rows of arrays, where
  0.2.0 gave 16 of booleans. `substr`, `regexp_replace` and the type of `avg` changed too.
- **Cause:** for drivers' sake, 0.2.0 gave such queries a few of PostgreSQL's meanings. They then got the whole dialect.
- **Fix:** they get those few, from a list that does not grow (src/sql/dialect/rules_for_drivers.cpp).
- **Rejected:** exempting single functions. Each new rule of the dialect would change old views again.
- **Left:** there, `format` and `array_to_string` now write booleans, floats and arrays as PostgreSQL does, and a column
  without an alias is named as it was written: `(7 / 2)`, not `(7 // 2)`.
- **Test:** tests/dialect/test_choice.py.
