# 296. Uploads of small files still filled a small node

- **Found by** the tester of nodes, a model. It is the rest of bug 248.
- **Shown:** a load into files of 13 MB got `53200` on a coordinator of 256 MB when the store paused for 4 s.
- **Cause:** a file of up to 16 MB is read whole, and one load had up to 128 on their way, on a node of any size.
- **Fix:** in every role, uploads of files wait for room (`UploadRoom`): a quarter of the node's memory for those to
  tables, and another for the exports to each store. Files of up to 64 KB do not wait. When one upload gives up on the
  store, those that wait fail with it. The same load peaked at 100 MB.
- **Cost:** small nodes send fewer files at once, so a distant store slows their loads more. That was not measured.
- **Test:** `test_small_files_wait_on_disk_for_a_slow_store` in tests/integration/loads/test_load_memory.py.
