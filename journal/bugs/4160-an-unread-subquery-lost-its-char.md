# 4160. A subquery that no row reads lost its `char(n)`

- **Found by** the fixer of the dialect, a model, with `python -m tests.differential --as-written --traps --seed 81016 --query 932`.
- **Shown:** `coalesce('a  ', (SELECT code ...))` was `text` and not `bpchar`, so a new table counted `'a  '` and `'a'` as two values.
  The same held for a `CASE` in a statement that was run again after a bad value (bug 2117).
- **Cause:** only its plan tells that a subquery gives a `char(n)`. The fixes of bugs 418 and 2117 took it out before it was planned.
- **Fix:** a subquery of text stays in the plan, with a false condition and `LIMIT 0`, so it has its type and reads nothing
  (`zzz-unread-subqueries-keep-their-type.patch`).
- **Failed first:** a false `WHERE`. A correlated total still had its row, and divided by its count of 0.
- **Test:** the statements on the table `unread` in tests/dialect/cases/padded_choices.sql.
