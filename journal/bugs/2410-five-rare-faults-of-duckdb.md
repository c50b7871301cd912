# 2410. Five rare faults of DuckDB

- **Found** by a developer, a model, going through [DuckDB's later fixes](../later-duckdb.md).
- **Cause:** a text subscript of JSON was tried as a number first, and put into a path without escapes. Composing took U+11A7
  for a final consonant. `%G` wrote four digits of any year. A backward series of times had a negative estimate. And Varve's
  own sum of intervals threw its overflow in a way that DuckDB turns into `XX000`.
- **Fix:** `zz-json-subscript-is-one-key.patch`, `rare-characters-and-years-are-not-dropped.patch`,
  `empty-series-of-times-is-estimated.patch`, and `intervals.cpp`.
- **Test:** the last case of `tests/answers/json_keys.sql`, and the last three of `times.sql`.
- **Cost:** `%G` refuses a year outside 0 to 9999.
