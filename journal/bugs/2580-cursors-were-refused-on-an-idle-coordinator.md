# 2580. Cursors were refused on a coordinator that was nearly empty

- **Found** by a tester of the fix for bug 2151, a model: at 1 GB, the 17th connection with one cursor over 5,000 UUIDs got
  `53200`, and so did a first cursor with 3.3 MB of text. No release had it.
- **Cause:** each portal was charged 40 times its text for its tree. That estimate was made for trees that can be dropped,
  where too high a guess costs only another parse.
- **Fix:** a refusal rests only on measured bytes, and a tree counts once for all its portals. The tree of a connection's first
  portal is free, and so is that of a cursor which a simple query declares, whose plan counts as its statement's.
- **Test:** `test_cursors_over_long_texts_are_not_refused` in tests/integration/limits/test_prepared_memory.py.
- **Cost:** those free trees are bounded only through their texts.
