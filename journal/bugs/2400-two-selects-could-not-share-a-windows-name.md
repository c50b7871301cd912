# 2400. Two SELECTs could not each have a window of one name

- **Found** by a developer, a model, while mending 2095: `... WINDOW w AS (...) UNION ALL ... WINDOW w AS (...)` got `42601`,
  "already defined".
- **Cause:** the parser kept one list of named windows for a whole statement.
- **Fix:** `named-windows-belong-to-their-select.patch` checks for repeats within one `WINDOW` clause, and gives an outer
  query its windows back after a subquery.
- **Test:** "each SELECT has its own named windows" in `tests/answers/windows.sql`, which fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
