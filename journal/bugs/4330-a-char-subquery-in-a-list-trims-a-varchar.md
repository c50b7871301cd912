# 4330. A subquery of `char(n)` in a list hid a `varchar`'s trailing spaces

- **Found by** the auditor of open bugs, a model, from a lead.
- **Shown:** `v IN ((SELECT c ...), 'z')` found the `varchar` `'ab '` if the subquery gave the `char(4)` `ab`, and `NOT IN` left it out.
  PostgreSQL 18 does the opposite. 0.3.0 has it too.
- **Cause:** PostgreSQL gives the operand one type with all items that read no column of the list's own query. The fix of
  [3831](3831-a-parameter-beside-a-char-and-stored-spaces.md) looked at the plan, where a subquery or an outer column is a column like any.
- **Fix:** the binder marks those items, and they count as constants. It also took a correlated subquery for one that reads no column.
  With a literal as the operand, the first constant that has a type now decides, so `'ab' IN ('x'::char(2), 'ab ')` is true.
- **Measured:** of 1,176 statements (6 operands, pairs of 14 items), 84 differed from PostgreSQL before, and 7 do now.
- **Still open:** those 7 have a quoted operand, and a `text` or `varchar` before a subquery of `char(n)`. `CompareQuotedWithEach` splits such
  a list while it is syntax, when nothing tells whether a subquery is correlated. Leaving subqueries in the list would read the quoted
  value only once beside correlated ones of several types.
- **Test:** the last statements of tests/dialect/cases/padded_choices.sql. The very last is expected to fail.
- **Since 0.5.0 it is** closed: a quoted operand gets `0A000` where a `char(n)` would make the split matter. See [the rule for rare spellings](../rare-spellings.md).
