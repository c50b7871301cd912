# 4330. A subquery of `char(n)` in a list hides a `varchar`'s trailing spaces (open)

- **Found by** the auditor of open bugs, a model, from a lead.
- **Shown:** `v IN ((SELECT c ...), 'z')` finds the `varchar` `'ab '` if the subquery gives the `char(4)` `ab`, and `NOT IN` leaves it out.
  PostgreSQL 18 does the opposite. The two agree if the subquery is cast to `text`, or a constant takes its place. 0.3.0 has it too.
- **Cause,** inferred: PostgreSQL makes such a list `varchar`. The fix of [3831](3831-a-parameter-beside-a-char-and-stored-spaces.md)
  does so only for constants.
- **Fix:** none was tried, for lack of time.
- **Test:** the statement marked with this bug in tests/dialect/cases/padded_choices.sql, expected to fail.
