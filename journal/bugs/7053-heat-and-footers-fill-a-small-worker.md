# 7053. A worker that had read some thousand wide files refused scans

- **Found by** the tester of scale, a model.
- **Shown:** a worker of 256 MB that had read 6,000 files of 400 columns gave `53200` for a scan that it ran before, until it was restarted.
- **Cause:** the record of heat was bounded by files, whatever their columns, and footers took 96 MB even on the smallest worker.
- **Fix:** heat counts its bytes, and forgets its colder half at about a twentieth of the worker's memory. Footers get at most about an eighth.
- **Cost:** workers of less than about 800 MB keep fewer footers, and so do those whose cache is too small to be a real one.
- **Not done:** neither gives way under pressure, and decoded masks still may take 96 MB on any worker.
- **Test:** `WideFilesStayWithinItsMemory` in tests/unit/load/heat_map_test.cpp. Only the finder's script shows the share of the footers.
