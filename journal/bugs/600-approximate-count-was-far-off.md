# 600. approx_count_distinct was up to 46% off

- **Found by** a model, while it ran BI tools beside PostgreSQL.
- **Shown:** over 200 stores it was 10.6% off on average and 46% at worst. It took 147 ms, and the exact count 27.
- **Cause:** DuckDB's sketch has 64 registers, and no kernel.
- **Fix:** in both dialects it is bound as `count(DISTINCT)` (distinct-counts-are-exact.patch). For 6 million sales in
  2,000 stores, the two spellings take 183 and 175 ms.
- **Cost:** its memory grows with the values, also under `SUMMARIZE`. `list_approx_count_distinct` keeps the sketch.
- **Rejected:** a larger sketch. Staying within 2% takes about 32 KB for each group, and a kernel of its own.
- **Test:** the last case of tests/answers/exact_numbers.sql.
