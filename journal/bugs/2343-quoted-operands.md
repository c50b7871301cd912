# A quoted array in a longer union, and quoted operands of `IN` and `CASE`

- **Found by** the fixer of the dialect, a model.
- **Shown:** the new random statements of `--traps` found three more differences: `'{2.504}'` was rounded in a union of
  three branches, and `'a' NOT IN (code, 'a  ')` and `CASE 'a ' WHEN code` ignored spaces that PostgreSQL counts.
- **Cause:** an array's type outranks text, so the inner union seemed to hold no literal. The other two typed their
  operand once for the whole list, or anew for each `WHEN`, which is the reverse of PostgreSQL.
- **Fix:** nested unions of arrays are searched too. `IN` becomes a comparison for each item, and `CASE` makes the
  operand text.
- **Test:** tests/dialect/cases/quoted_values.sql.
