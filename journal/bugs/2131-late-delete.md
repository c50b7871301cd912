# 2131. A failed export's late delete took a finished one's parts

- **Found by** the tester of loads and exports, a model. A gateway gave up on a delete, which reached the store after
  the next export to that folder.
- **Cause:** the folder was freed though a delete's outcome was unknown, and parts have the same names each time.
- **Fix:** a note under `meta/exports/` then closes the folder for 15 minutes, after which a store refuses the request's
  signature.
- **Not taken:** the claim's ID in the parts' names. It would not protect the markers or Iceberg's metadata file.
- **Cost:** one more request for each export to a folder.
- **Test:** `test_no_export_takes_a_folder_that_a_delete_may_still_reach` in
  tests/integration/loads/test_objects_of_loads_and_exports.py.
