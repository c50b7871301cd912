# 4562. An idle cast of a column hides a `ROLLUP` key

- **Found by** the tester of times, a model. 0.3.0 has it too.
- **Shown:** `date_trunc('day', s::timestamp)` beside `GROUP BY s, ROLLUP (date_trunc('day', s))` gave the day in the totals, and PostgreSQL NULL.
- **Cause:** PostgreSQL drops a cast of a column to its own type. Here a key had to be written alike but for its constants.
- **Fix:** the check for doubtful keys of [4232](4232-a-varchar-cast-in-a-rollup-is-refused.md) compares without such casts. For an `int`, `bigint`, `date` or `boolean`
  the expression is then the key. For other types it is the key if no other key gives the column and both are bound alike, and else gets `0A000`.
- **Why not for every type:** PostgreSQL keeps a cast that changes a modifier. For a `timestamp(6)` column the same query has the day
  in its totals, and the catalog stores that column as a plain `timestamp`. Nor does the binder tell `text` from `char(n)`.
- **Measured** on 600 pairs of spellings against PostgreSQL 18. Of 100 wrong answers, 24 are right now, 58 are refused and 18 stay wrong.
  Of 44 that got `42803` wrongly, 29 are right. No right answer became wrong.
- **Cost:** 14 pairs that were right are refused, with a `char(n)` cast to `text` or a cast between `timestamp` and `timestamp(6)`.
  A tester saw more such casts (4613), and that the fix widens 4614. Six of the latter kind, which PostgreSQL refuses, are answered.
- **Still open:** the refusals, which include the query above. Still wrong are `::varchar` and `::uuid`, which the comparison does not see
  as idle (adding `uuid` to the sure types changed nothing; why was not traced), a cast of an expression, as in the key `(a + 1)::int`, and a
  cast that PostgreSQL would add itself, as in `coalesce(s::int, 0)` for a `smallint`.
- **Test:** "A column's cast to its own type hides no key" in tests/dialect/cases/group_keys.sql. The statements marked with this bug, there and
  in time_precision.sql, are expected to fail.
- **Since 0.5.0 it is** closed: each such spelling is the key or gets `0A000`. See [the rule for rare spellings](../rare-spellings.md).
