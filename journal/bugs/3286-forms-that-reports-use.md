# 3286 to 3288, 3290, 3291 and 3341. Six forms differed or were refused

- **Found by** the tester of clients, and 3341 by that of the SQL fixes, both models.

| Bug | Shown | Cause | Fix |
|---|---|---|---|
| 3286 | `millis * interval '1 millisecond'` got `22003` | DuckDB's whole factors have 32 bits | A `bigint` factor is a float, as in PostgreSQL |
| 3287 | `to_char` of a number kept a backslash in quoted text | Escapes were not read | They are |
| 3288 | `INSERT ... VALUES (generate_series(1, 3)::text)` stored one row. As a key of a window or `GROUP BY`, the series was a list | Only select lists were unnested | An insert's only row is a select list. Such keys are refused |
| 3290 | `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE`, which Sequelize sends, got `42601` | It was not parsed | It is |
| 3291 | `coalesce(boxes, 0) * per_box` of smallints overflowed | DuckDB's constant takes its neighbour's type | A choice with an integer constant is an integer |
| 3341 | `COLLATE "C"` refused `SIMILAR TO`, and a replacement with an `i` | `(?:` and the replacement were taken for flags | They are not |

- **Test:** tests/dialect/cases/report_idioms.sql.
