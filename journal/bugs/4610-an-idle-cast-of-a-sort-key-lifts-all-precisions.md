# 4610. An idle cast of a sort key lifts all precisions of a new table

- **Found by** the tester of the late fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** beside `array_agg(DISTINCT d::date ORDER BY d)`, `CREATE TABLE AS` made `z::timestamptz(0)` a column that keeps later fractions.
- **Cause:** the precisions come from a second binding that keeps idle casts (4552). There the operand no longer equals its sort key, so that binding fails.
- **Open,** and no fix was built. To fall back on the first binding's precisions would round later writes wherever an idle cast has lifted one. That loses
  digits, where this bug only keeps too many.
- **Test:** `test_a_made_column_has_its_precision_beside_an_idle_cast_of_a_sort_key`, which is expected to fail.
- **Since 0.5.0 it is** fixed: the second binding drops idle casts inside aggregates, and no longer guesses if it fails. See [the rule for rare spellings](../rare-spellings.md).
