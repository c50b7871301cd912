# 7047. An erased value stayed in every checkpoint after a clone or `RESTORE`

- **Found by** the tester of versions, a model.
- **Shown:** a deleted address that had been its column's greatest was in each later checkpoint.
- **Cause:** `FileIndex::Adopt` took its source's totals, and kept the inner nodes' bounds, although it left out files.
- **Fix:** both now come from the adopted files alone. The test of erasing had searched compressed bytes, so it could
  not see even a live value. It now unpacks them.
- **Cost:** a clone unpacks the bounds of the nodes that it thins out. Bounds that an earlier release has stored stay
  until the table next loses a file.
- **Test:** `test_the_expiry_outlasts_a_restart_and_the_value_leaves_the_store` in
  tests/integration/versions/test_vacuum.py.
