# 570. Arrays of arrays and whole rows were sent as JSON (fixed)

- **Found** by comparing with PostgreSQL 18.
- **Shown:** `ARRAY[[1,2],[3,4]]` arrived as the `json` `[[1,2],[3,4]]`, and `SELECT t FROM t` as an object. One subscript
  of such an array gave its inner array, where PostgreSQL gives NULL.
- **Cause:** they are DuckDB's lists of lists and structs, which may be ragged and which tables store.
- **Tried:** sending them as `text` would cost drivers the lists that they decode from JSON.
- **Fix:** in PostgreSQL's dialect they are sent as arrays of several dimensions, and whole rows are told from structs
  by following them through the plan. Too few subscripts are refused, since NULL would mislead a user of DuckDB's lists.
- **Test:** tests/dialect/cases/arrays.sql and tests/dialect/test_dimensions.py.
