# 2412. A wide PIVOT of sums was an internal error in the default dialect

- **Found** by a developer, a model, when the cases of `tests/answers` first ran in both dialects.
- **Cause:** past 20 columns, DuckDB pivots lists, and takes each result for a bare aggregate. The dialect casts a sum of
  integers.
- **Fix:** `zz-wide-pivots-filter-their-aggregates.patch`: that dialect always takes the plain way, one filtered aggregate
  for each column.
- **Test:** "a wide PIVOT sums integers" in `tests/answers/pivots.sql`.
- **Cost:** a wide `PIVOT` tests each row once for each column. Not timed.
