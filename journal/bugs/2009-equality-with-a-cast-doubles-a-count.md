# 2009. An equality that casts a summary's key doubled a distinct count

- **Found by:** the tester of summaries, a model.
- **Seen:** 2,000 baskets for 1,000, with a `bigint` beside a float, or a skipped hour beside a `timestamptz`.
- **Cause:** a kept plan takes an open equality to pass one value, before its constant's type is known.
- **Fix:** a constant closes an open equality only if the column stays uncast, or is widened to another exact type. Any
  other gets a plan of its own. No stored summary was wrong.
- **Test:** `test_an_equality_that_two_values_pass_does_not_fix_a_key` in tests/integration/derived/test_proofs.py.
- **Cost:** such queries are planned for each constant.
