# 123. A failed export's late PUT replaced part of a finished one

- **Found by** the tester of files, a model.
- **Shown:** the store answered a part's PUT with 500 and applied it after a second export to that folder had been
  acknowledged.
- **Cause:** attempts share the parts' names, and the PUT had no condition.
- **Fix:** every object of an export is written with `If-None-Match: *`, also when it is completed from parts. A
  condition does not stop a late write to a name that the next export does not use, so all but the first part, and
  `_SUCCESS`, are always uploaded in parts: a failed export aborts those uploads before it gives up its claim, and after
  that they cannot land. The stand-in now answers an abort only once a completion under way has ended.
- **Considered:** names that differ by attempt would end every such race, but the manual gives the names. Keeping the
  claim for good after an unanswered PUT would be bug 139.
- **What remains:** a small first part is a plain PUT. Its claim is kept until the store has answered again for 3 s. If
  it lands later still, it replaces nothing, but it lies in the folder unless a new export in the same format has been
  there. A DELETE that lands late cannot be made conditional on most stores; that was not reproduced.
- **Cost:** two more requests for `_SUCCESS` and for a small last part. The store must honour `If-None-Match` on the
  completion of an upload, as S3 and MinIO do.
- **Test:** `test_a_late_write_of_a_failed_export_changes_nothing` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
