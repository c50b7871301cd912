# 124. Two exports to one new file both succeeded

- **Found by** the tester of known bugs, a model.
- **Shown:** both found the name free, and the later PUT replaced the earlier one.
- **Cause:** only a listing guarded a single file.
- **Fix:** the conditional writes of bug 123. A failed condition after a lost reply may be our own object, so then, and
  only then, the content is read back and compared.
- **Test:** `test_of_two_exports_to_one_file_one_succeeds` and `test_an_export_knows_its_own_file_after_a_lost_reply` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
