# 3101 to 3109. Nine neighbours of the dialect's bugs differed in silence

- **Found by** the fixer of the dialect, a model, who sent about 250 statements like those of bugs 2060 to 2094 to both
  servers. The random comparison found 3107.

| Bug | Shown | Cause | Fix |
|---|---|---|---|
| 3101 | `ARRAY['\xde ad']::bytea[]` gave other bytes, and `::text[]` of two dimensions had DuckDB's spellings | The rules for casts saw no elements, or only one dimension | Such an array is cast by way of its text |
| 3102 | `::varchar(3)[][]` and `::varchar(3)[1]` cut nothing | Only a list of one dimension was looked at | Every depth is |
| 3103 | `@>` and `&&` compared inner arrays | They are DuckDB's, for lists | Both sides are flattened |
| 3104 | `percentile_disc` of several fractions lost a `char(n)`'s padding | It counted as a choice of one value | It gathers |
| 3105 | A column made from `CASE WHEN c THEN label END` cut later spaces | A bare NULL kept the `varchar`'s limit | It lifts the limit |
| 3106 | The text of a variance of 0 had 20 places | PostgreSQL does not divide there | It is `0` |
| 3107 | `'2024-03-01 09:30' IN (seen, timestamp '...', date '2024-03-01')` was true | The quoted value was read anew beside each constant | The constants stay in one list |
| 3108 | An array of rows with a numeric had DuckDB's text | Its type counted as incomplete | Decimals count at any depth |
| 3109 | A row's text lost its padding beside a column of `int[2]` | That array's cast to a list seemed to move texts | It does not |

- **Also:** `'{}'::numeric[]`, `'{on}'::bool[]` and a cast of texts to `numeric[]` were refused, and now work.
- **Test:** array_casts.sql and uneven_padding.sql in tests/dialect/cases, and the last cases of statistics.sql and quoted_values.sql.
