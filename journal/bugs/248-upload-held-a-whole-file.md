# 248. An upload held a whole table file in memory

- **Found by** the full CI under load: `test_csv_of_any_width[1000]` once got `53200` from a worker of 256 MB.
- **Shown:** that failure did not come again, with a slow store or with six busy loops on three cores. So the cause
  below is the likeliest, not a proven one.
- **Cause:** an upload sent eight parts of 16 MB at once on a node of any size, outside the load's share, and took them
  in one burst, for which the cache has to yield within 400 ms.
- **Fix:** one part at a time for each 256 MB of the node's memory. Loading 100 MB, a coordinator of 256 MB peaked at
  56 to 61 MB instead of 124 to 130, and a worker that sorted at 132 instead of 178.
- **Cost:** nodes under 2 GB upload more slowly. With 300 ms of latency, two sorted loads of 200 MB on a worker of
  256 MB took 21 and 13 s instead of 11 each.
- **Test:** `test_a_small_node_never_holds_a_whole_table_file` in tests/integration/loads/test_load_memory.py.
