# 472. CASE did not guard a long IN list

- **Found by** a tester, a model, from public reports.
- **Shown:** `size::INT IN (...)` with five constants got `22P02` for a row that `CASE` had set aside.
- **Cause:** the list became a join, which computes its key for all rows.
- **Fix:** an operand that may fail stays in place, and is looked up by its hash (long-in-list-stays-guarded.patch).
  That alone took 90 ms for 10 million rows where the fused join took 18, so integers got a kernel, `terms/in_list.cpp`.
- **Cost:** `month(d) IN (...)` then still took 11 ms for 5, so parts of dates, and a list that nothing guards, keep their
  join. Six such queries now take 5 to 59 ms, and took 6 to 59 in 0.2.0 (medians of 20, in three alternating runs).
- **Test:** tests/answers/guards.sql.
