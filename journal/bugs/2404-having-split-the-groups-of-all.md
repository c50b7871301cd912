# 2404. HAVING split the groups of GROUP BY ALL

- **Found** by a developer, a model, going through [DuckDB's later fixes](../later-duckdb.md): `SELECT store % 2 AS k,
  count(*) ... GROUP BY ALL HAVING k = 1` gave a row for each store.
- **Cause:** `HAVING` is bound before the select list has given its keys, and made a key of every column that it named.
- **Fix:** `zz-having-keeps-the-groups-of-all.patch` matches the bound condition against the selected keys afterwards. Only a
  column outside all of them still becomes a key.
- **Test:** "HAVING leaves the groups of GROUP BY ALL whole" in `tests/answers/group_keys.sql`, which fails on 0.3.0.
- **Cost:** none.
