# 1583. An Iceberg manifest list that was cut between blocks loaded without an error

- **Found by** a model that read the loader.
- **Cause:** Avro has no mark at its end, and nothing records a manifest list's length. The lost manifests' rows or deletes were left out.
- **Fix:** a load must find as many data and delete files as the snapshot's summary says. Those totals are optional, and without them no reader can tell.
- **Test:** `test_a_manifest_list_that_was_cut_between_blocks` in tests/iceberg/test_iceberg_refusals.py.
