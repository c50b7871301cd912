# A quoted number was taken for the number in a `ROLLUP` key

- **Found by** the tester of the fixes to the dialect, a model. No release has it.
- **Shown:** for a `bigint`, `n + '1'` was NULL wherever the key `n + 1` was. In PostgreSQL the two constants differ in type.
- **Cause:** the last fix of bug 2936 goes by the types that Varve binds literals with, and those two get the same.
- **Fix:** one rule says when an expression is a key. PostgreSQL folds constants before it compares, so the two must be written
  alike but for their constants, and be bound alike with those folded. A constant keeps its own type where PostgreSQL has an
  operator for both types, and a numeric its places. So `n + '1'` is an `integer`'s key `n + 1`, and `f + 1.0` a float's `f + 1`.
- **What failed:** comparing a quoted number as it was written, and then giving it the other operand's type. Both went by the rule
  of PostgreSQL's parser, but its planner decides which columns are NULL.
- **The rest:** of 2,952 pairs of spellings, 66 still kept their values in the totals, as `x + 1::bigint` did for a `numeric(9, 2)`.
  In a harder set of 4,110 pairs, with casts to `numeric` and text and the forms of `ANY`, 890 differed from PostgreSQL.
- **What failed next:** giving integers and `ANY` one spelling before they are compared. That left 533 differences, and over 100 of
  them were new, since PostgreSQL tells `ARRAY[1, 2]` from `'{1,2}'` beside a `bigint` and not beside an `integer`.
- **Last fix:** the default is turned round. An expression that is no key, but equals one without its constants' types and the
  spelling of its lists, gets `0A000` unless a known trait tells the two apart. A key without totals refuses nothing.
  None of the 4,110 pairs differs now.
- **Cost:** 1,475 of those pairs are refused, of which about 600 had been answered rightly. Each spells one value in two ways.
- **Test:** the last statements of tests/dialect/cases/group_keys.sql.
