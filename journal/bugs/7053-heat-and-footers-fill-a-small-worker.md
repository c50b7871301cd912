# 7053. A worker that has read some thousand wide files refuses scans

- **Found by** the tester of scale, a model.
- **Shown:** a worker of 256 MB that had read 6,000 files of 400 columns gave `53200` for a scan that it ran before, until it was restarted.
- **One cause:** the record of heat was bounded by files, whatever their columns, so the idle worker had 224 MB allocated.
- **Mended:** heat counts its bytes, and forgets its colder half at about a twentieth of the worker's memory.
- **Tried:** a smaller share for footers as well. The refusals stayed, and footers give way under pressure anyway, so that was undone.
- **Still open.** With both changes, the allocated memory levelled off at about 90 MB, but the idle process kept 203 MB, and still refused. So over
  100 MB are the allocator's overhead. The guess is that small lasting objects hold pages of freed footers, which was not checked.
- **Tests:** `WideFilesStayWithinItsMemory` in tests/unit/load/heat_map_test.cpp. `test_a_small_worker_scans_on_after_many_wide_files` in
  tests/integration/limits/test_large_catalogs.py is expected to fail, but not strictly, since the overhead depends on the threads' timing.
