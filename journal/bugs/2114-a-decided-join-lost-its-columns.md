# 2114. An anti join that never matches was an internal error

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** statistics replaced the join by its child, which has more columns. The joins above pick theirs by position.
- **Fix:** `replaced-joins-keep-their-columns.patch`: all three replacements, the two cross products too, give just the
  join's columns.
- **Test:** "a join that statistics decide leaves its columns to the joins above it" in `tests/answers/join_premises.sql`,
  which fails on 0.3.0.
- **Cost:** a filter that passes every row, where the columns differ. Not timed.
