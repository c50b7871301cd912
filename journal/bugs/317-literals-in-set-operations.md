# 317. Three literals in set operations got the wrong type

- **Found by** the tester of the core, a model. It came from the fix of bug 309.
- **Shown:** a branch that sorted by an interval left another column text. `EXCEPT SELECT '0.1'` removed no `REAL` if a
  later branch was a `DOUBLE`. Beside a `DATE`, a literal lost its offset.
- **Cause:** any wrapped sort key counted as a use of the literal, and every literal got the outermost type.
- **Fix:** only keys of that column count. A literal or parameter that an operation compares with a `REAL` is one. A
  literal with an offset or zone makes a column of dates a `TIMESTAMPTZ` (written-values-type-their-columns.patch).
- **Not changed:** beside a `TIMESTAMP` a literal loses its offset, and beside a `DATE` a parameter its time, as in
  PostgreSQL.
- **Test:** "a set operation's literal suits the branches around it" in tests/answers/spellings.sql, and
  `test_a_parameter_takes_the_type_of_the_other_branch` in tests/integration/sessions/test_sent_values.py.
