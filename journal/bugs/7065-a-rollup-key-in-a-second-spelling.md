# 7065. A `ROLLUP` key in a second spelling still kept its value in the totals

- **Found by** the reader of the journal, a model, after [4562](4562-an-idle-cast-hides-a-rollup-key.md) was closed.
- **Shown:** `trim(city)` beside `GROUP BY city, ROLLUP (btrim(city))` gave each detail row twice. So did `BETWEEN` beside two comparisons, `IN (1)` beside
  `= 1`, and `upper(city)` beside the key `city::text`. `CASE i WHEN 1` beside `CASE WHEN i = 1` went the other way.
- **Cause:** a value was doubtful only if it had the key's outline. PostgreSQL compares after its own rewriting and casts.
- **Fix:** the burden of proof is turned. Where totals would show it, a value of the key's columns is refused unless its type differs or a sample row gives
  it another result. What PostgreSQL takes for one expression computes the same, so one such row is a proof. A value is also refused if it takes
  an operand whose implicit cast could be a key, or differs from the key only in the form of a `CASE`.
- **Cost:** some pairs that PostgreSQL tells apart are refused too, such as `mod(a, 2)` beside `a % 2`. It takes a column that is also in another key.
- **Test:** "A value that computes what a key does" in tests/dialect/cases/rare_spellings.sql.
