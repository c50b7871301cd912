# 139. An export that an outage failed blocked its folder for good

- **Found by** the tester of files, a model.
- **Shown:** `_STARTED` stayed after the store was back, and every repeat got `58P02`.
- **Cause:** the deletion was tried once, during the outage.
- **Fix:** the coordinator's `ExportSweeper` keeps trying until the store answers. It deletes only while the claim is
  still that export's own, and only what that export may have written. Refusals, as for keys that may not delete, end it
  after about an hour.
- **Test:** `test_an_export_that_an_outage_failed_is_removed_afterwards` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
