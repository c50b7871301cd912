# 2850. A streamed `lead` repeated its last rows

- **Found** by the fixer of the engine, a model, going through [DuckDB's later fixes](../later-duckdb.md) a second time.
- **Shown:** `lead(x) OVER ()` below an `unnest` that makes 150,000 rows of each gave those of its last row again and again,
  up to the query's `LIMIT`.
- **Cause:** a pipeline pauses after 50 chunks, or when its sink is full. One that paused while it flushed an operator forgot
  that the operator had finished, and asked it again. The streamed window answers with the same rows.
- **Fix:** only the operator's own answer says whether it has more (`finished-operators-are-flushed-once.patch`).
- **Test:** "the last rows of a streamed lead come once" in `tests/answers/windows.sql`.
