# 570. Arrays of arrays and whole rows are sent as JSON

- **Open.** Found by comparing with PostgreSQL 18.
- **Shown:** `ARRAY[[1,2],[3,4]]` arrives as the `json` `[[1,2],[3,4]]`, and `SELECT t FROM t` as an object. One subscript
  of such an array gives its inner array, where PostgreSQL gives NULL.
- **Cause:** they are DuckDB's lists of lists and structs, which may be ragged and which tables store.
- **Tried:** casts to text and `ROW(...)` now give PostgreSQL's text. The same for these would cost drivers the lists that
  they decode from JSON, and a whole row's type cannot be told from a stored struct's. It needs types of their own.
- **Test:** tests/dialect/test_cases.py, as an expected failure.
