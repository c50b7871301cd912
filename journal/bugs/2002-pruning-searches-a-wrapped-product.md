# 2002. Pruning searched a product that wraps around

- **Found by:** the tester of plans, a model.
- **Seen:** `cents < 1000000 AND cents * 119 / 100 >= 5000` gave no row beside a placeholder of 999999999, and a
  `DELETE` with that subquery took too many.
- **Cause:** the optimiser drops a check for overflow within the guard's bounds. `FindTurn` ran that expression over the
  table's whole range, and relied on an error there.
- **Fix:** `FindTurn` computes each sum, difference and product again in 128 bits at both ends of the range, and gives
  up if one differs. Trying each value is right as it is, since it assumes no order.
- **Not taken:** searching only what the guards leave needs a list of all that the optimiser may have used. Binding the
  expression anew changes a decimal's type.
- **Test:** `test_an_expression_is_not_searched_where_it_wraps_around` in
  tests/integration/queries/test_skipped_rows.py.
- **Cost:** such a condition prunes nothing, as it already did without a guard.
