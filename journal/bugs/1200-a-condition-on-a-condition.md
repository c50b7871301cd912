# 1200. A comparison of a comparison ends the coordinator

- **Shown:** `WHERE (day < '2024-03-10') = 't'` failed an assertion. The comparison with PostgreSQL's own text found it.
- **Cause:** both conditions stayed open in the kept plan, since the inner one is a function of one date. Filling in the outer
  one copied its operand as it was, so the inner stand-in was left to run.
- **Fixed:** an operand that has an open condition anywhere in it closes the outer one. Casts, `CASE` and `coalesce` around the
  inner one were of the same kind. A stand-in that still runs now fails only its statement.
- **Test:** `test_a_condition_can_be_the_operand_of_another` in tests/integration/reuse/test_kept_plans.py.
