# 312. The position after `FROM` in `substring` was computed more than once

- **Found by** the tester of the fixes of SQL, a model. It came from the fix of bug 269.
- **Shown:** a random position that can be negative could count from the end. So did a quoted `'-2'`, and
  `FROM '2' FOR '3'` got `42725`.
- **Cause:** the call was rewritten with a `CASE` that repeated the position.
- **Fix:** it calls `substring_from` (substring-from-a-position.patch). The releases' views keep their reading.
- **Not changed:** `GROUP BY substring(s, n)` does not cover `substring(s FROM n)`, since they differ.
- **Test:** the queries with `substring` in tests/answers/spellings.sql.
