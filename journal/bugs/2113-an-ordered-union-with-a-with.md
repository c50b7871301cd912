# 2113. An ordered UNION with a WITH branch was an internal error

- **Found** by the tester who tried other systems' public bug reports, a model.
- **Cause:** the walks that gather a set operation's names took each branch for a plain `SELECT`.
- **Fix:** `ordered-union-looks-through-with.patch`: both look through a `WITH` to its query.
- **Test:** "a set operation is ordered though its branches have a WITH" in `tests/answers/order_keys.sql`, which fails on
  0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
