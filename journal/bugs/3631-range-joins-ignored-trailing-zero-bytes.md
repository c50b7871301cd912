# 3631. Joins by an inequality ignored trailing zero bytes

- **Found by** the tester of layouts, a model. 0.3.0 has it too.
- **Shown:** such joins, `> ANY` and `<= ALL` took the `bytea` `\x01` for `\x0100`, and the `jsonb` `[]` for `null`.
- **Cause:** DuckDB's older sort, which range and `ASOF` joins use, pads a short string's prefix with zeros, and took equal
  prefixes of short strings for equal strings.
- **Fix:** tied strings are always compared in full (`zzz-short-strings-break-ties.patch`).
- **Cost:** one more comparison for each pair of equal short keys. It was not measured.
- **Test:** the last case of tests/answers/value_order.sql.
