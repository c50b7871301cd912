# 16. Nothing noticed a store that ignores `If-None-Match: *`

- **Found by** a reader of the code, a model.
- **Shown:** Behind a proxy that answers 200 for 412, a cluster started. Two proposers would both have won a slot.
- **Fix:** Each replica creates its witness twice, and stops if the second try succeeds.
- **Test:** `test_a_store_that_ignores_conditions_is_refused` in tests/integration/store/test_one_store.py.
