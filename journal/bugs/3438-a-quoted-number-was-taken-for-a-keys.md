# A quoted number was taken for the number in a `ROLLUP` key

- **Found by** the tester of the fixes to the dialect, a model. No release has it.
- **Shown:** for a `bigint`, `n + '1'` was NULL wherever the key `n + 1` was. In PostgreSQL the two constants differ in type.
- **Cause:** the last fix of bug 2936 goes by the types that Varve binds literals with, and those two get the same.
- **Fix:** one rule says when an expression is a key. PostgreSQL folds constants before it compares, so the two must be written
  alike but for their constants, and be bound alike with those folded. A constant keeps its own type where PostgreSQL has an
  operator for both types, and a numeric its places. So `n + '1'` is an `integer`'s key `n + 1`, and `f + 1.0` a float's `f + 1`.
- **What failed:** comparing a quoted number as it was written, and then giving it the other operand's type. Both went by the rule
  of PostgreSQL's parser, but its planner decides which columns are NULL.
- **Left:** of 2,952 pairs of spellings, 66 still keep their values in the totals. In each, one integer is cast to a wider
  type than the other is bound with, as in `x + 1::bigint` for a `numeric(9, 2)`. So does an array of `ANY` in two spellings.
- **Test:** the last statements of tests/dialect/cases/group_keys.sql, of which one is expected to fail.
