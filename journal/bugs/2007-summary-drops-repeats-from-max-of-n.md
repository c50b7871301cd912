# 2007. A summary dropped repeats from `max(x, n)`

- **Found by:** the tester of summaries, a model.
- **Seen:** `{5,4,3}` for `{5,5,5}`.
- **Cause:** `CellAggregate::Keep` judged by the name alone that an aggregate ignores repeats.
- **Fix:** it admits only calls with one argument. The kernels, partial aggregates and shortcuts already asked for that.
  No stored summary was wrong.
- **Test:** `test_the_greatest_values_keep_their_repeats` in tests/integration/derived/test_proofs.py.
- **Cost:** such a query reads rows.
