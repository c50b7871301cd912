# 2852. An array was read past its end

- **Found** by the fixer of the engine, a model, going through [DuckDB's later fixes](../later-duckdb.md) a second time.
- **Shown:** `list_append([[1]::INT[1]], [9, 8]::INT[2])` gave `[[1, 31572], [9, 8]]`. The number came from other memory.
- **Cause:** a function's argument got no cast if its type differed from the wanted one only in an array's size.
- **Fix:** it gets the cast, which refuses it (`array-arguments-keep-their-size.patch`).
- **Test:** the last case of `tests/answers/nested.sql`.
