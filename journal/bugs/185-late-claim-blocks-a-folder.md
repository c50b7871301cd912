# 185. A late PUT of `_STARTED` blocked a failed export's folder

- **Found by** the tester of loads and answers, a model.
- **Shown:** At a store error rate of 0.05, 3 and 9 of 600 folders kept their claim.
- **Cause:** Only parts that might still land were looked at again.
- **Fix:** The sweeper looks at every failed export's claim again after 3 s. One that lands later still stays until it
  is deleted.
- **Test:** `test_a_late_claim_does_not_block_a_folder` in tests/integration/loads/test_objects_of_loads_and_exports.py.
