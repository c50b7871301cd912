# 2079. A `char(n)` took a constant text for a literal

- **Found by** the design review, a model.
- **Shown:** for a `char(4)` of `a`, `code = rpad('a', 4)` was true.
- **Cause:** whatever could be folded counted as a literal without a type.
- **Fix:** only a literal or a parameter does, since the fix for declared parameters. That left one case wrong the other way:
  PostgreSQL gives several constants of an `IN` list the column's type, so `code IN (rpad('a', 4), 'x')` is true.
  `UniteListedConstants` does so too.
- **Test:** the last statement of tests/dialect/cases/nested_chars.sql.
