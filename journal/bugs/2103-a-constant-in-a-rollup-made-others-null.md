# 2103. A constant in a ROLLUP made equal constants NULL

- **Found** by the tester of the dialect, a model: `0 AS level ... ROLLUP (1, 2) HAVING sum(cents) > 0` lost its grand total.
- **Cause:** any expression that equalled a key was read from that key, which is NULL in the totals.
- **Fix:** `zeroed-keys-leave-equal-constants.patch`: among several grouping sets, a constant key is read only by the column
  that names it, or by the first that equals it, and by `GROUPING`.
- **A wrong guess:** that only literals are concerned. PostgreSQL 18 treats `1 + 1` and `'a'::text` alike, so the rule is
  about every key that can be folded.
- **Test:** "a constant is a key only as the column that names it" in `tests/answers/group_keys.sql`, which fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
