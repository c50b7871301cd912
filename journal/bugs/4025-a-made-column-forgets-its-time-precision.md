# 4025. `CREATE TABLE AS` forgot a time's precision

- **Found by** the tester of clients, a model.
- **Shown:** a column made from `now()::timestamptz(0)`, `::time(0)` or `::timestamp(2)` kept the fractions of later writes, which
  PostgreSQL rounds. The query's own values were rounded.
- **Cause:** such a cast is a call that rounds, and its result has the plain type. Only `timestamp(0)` and `timestamp(3)` are types.
- **Fix:** a column has an optional `time_places`, which is applied where a text's length is. `INSERT`, `UPDATE`, `MERGE` and defaults round.
  A load refuses a finer value, as it does for `timestamp(0)`. A query's column gets the places of its table, cast or choice.
- **Traps:** DuckDB drops `z::timestamptz`, which lifts the precision in PostgreSQL, so the query is bound once more with such casts
  ([4552](4552-an-idle-cast-failed-create-table-as.md)). A first version gave the shared column of a `USING` its left side's places, and so rounded what PostgreSQL keeps.
- **Cost:** one optional field in the stored column. No logged command has it, so none replays otherwise. Tables made earlier keep all places.
- **Still open:** `nullif` binds to a `CASE` with a NULL, a plan does not tell `ON` from `USING`, and PostgreSQL gives an `EXCEPT` its left
  side's precision. Those columns keep all six places, as before. A view's columns show no precision in the catalogs.
- **Test:** tests/dialect/cases/time_precision.sql, where `nullif` is expected to fail, and tests/dialect/test_time_places.py.
- **Since 0.5.0 it is** closed: `nullif`, `ON`, `EXCEPT` and `INTERSECT` keep the precision, and a doubtful `USING` gets `0A000`. See [the rule for rare spellings](../rare-spellings.md).
