# 3660. `NOT IN` a function's rows was NULL if the function was given NULL

- **Found by** the tester of drivers, a model. 0.3.0 has it too.
- **Shown:** `'keep' NOT IN (SELECT jsonb_array_elements_text(doc -> 'tags'))` left out each row without tags. So did
  `string_to_table`, `generate_series` and the other functions that give rows.
- **Cause:** the parser reads `ANY(array)` as a subquery of `unnest`, which the binder knows by its having no place in the text,
  and which is unknown for a NULL array. The dialect's own calls of `unnest` had no place either.
- **Fix:** `MakeUnnest` gives them that of the written call.
- **Elsewhere:** [bug 3760](3760-a-policy-took-a-subquery-for-any.md).
- **Test:** the last statements of tests/dialect/cases/sets.sql.
