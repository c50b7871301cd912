# 4471. A bare NULL beside a time gets another type than in PostgreSQL

- **Found by** the fixer of parameters, a model, among the neighbours of [4312](4312-a-computed-null-is-sent-as-text.md). 0.3.0 has it too.
- **Shown:** `day - NULL` is a `date` and `ts - NULL` a `timestamp`, where PostgreSQL has `integer` and `interval`. `span + NULL` is refused as
  ambiguous. Likewise `gcd(k, NULL)` is a `bigint`. The values are NULL, as they should be.
- **Cause,** by reading: PostgreSQL first tries the other operand's type for the NULL. DuckDB takes the cheapest overload.
- **Fixed in part:** in `+` and `-`, a bare NULL beside an interval is an interval. Only what was refused changes.
- **Tried, and taken out:** the same rule for `-` beside a date, a time or a timestamp. It gave PostgreSQL's types, except beside a
  `timestamp(0)` or `timestamp(3)`. But `WHERE ts > now() - NULL` was then refused, also in a view, and with a NULL parameter. PostgreSQL refuses
  that too, but 0.3.0 runs it, so stored views would need their old reading kept. And `t > t - NULL` of a `time`, which PostgreSQL
  runs, was refused.
- **Still open:** those differences, `gcd`, and `time + NULL` and `NULL - time`, which are refused.
- **Test:** cases of `test_as_in_postgres` in tests/dialect/test_sent_types.py. That of `current_date - NULL` is expected to fail.
- **Since 0.5.0 it is** fixed: the rule that was tried is back, and earlier views keep their reading. See [the rule for rare spellings](../rare-spellings.md).
