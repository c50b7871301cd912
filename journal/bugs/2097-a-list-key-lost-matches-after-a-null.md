# 2097. A join with a list key lost matches after a NULL

- **Found** by the tester who tried other systems' public bug reports, a model: a basket's items, joined with themselves in a
  correlated subquery, counted 2 for 4.
- **Cause:** hashing a list or array flattened as many hashes as there were selected rows, but then used the rows' own
  positions, which lie further on once NULL keys are left out.
- **Fix:** `nested-keys-hash-their-own-rows.patch` flattens up to the last selected row, for lists, maps and arrays.
- **Test:** "a join with a list among its keys matches after a NULL key" in `tests/answers/nested.sql`, which fails on 0.3.0.
- **Cost:** one more pass over the selection of a batch with such a key. Not timed.
