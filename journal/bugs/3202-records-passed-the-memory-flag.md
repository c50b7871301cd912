# 3202. Records of loaded objects and requests passed the memory flag

- **Found by** the fixer of nodes, a model, from a lead.
- **Shown:** under a flag of 192 MB, 4 million marked objects took a coordinator to 574 MB, and 174,000 request IDs of 254 bytes
  to 297 MB. Small statements then got `53200`.
- **Cause:** the log's bounds know nothing of the nodes' memory, as in bug 2153.
- **Fix:** a coordinator refuses, before logging, a write that adds to either kind once that has a third of its memory beyond
  128 MB. A repeat, and a load that forgets as much as it adds, go on.
- **Cost:** `54000` comes sooner: for objects under 512 MB, and for request IDs under a few GB. A larger coordinator can still
  fill a smaller one of the same cluster.
- **Test:** tests/unit/catalog/memory_room_test.cpp. Filling the program takes minutes, so that was run by hand.
- **`sys.history`** was bounded by a third of the flag, and that was undone, since it lost rows within retention (bug 3965). So it is
  still open that its million rows, of up to 1 KB each, can outgrow a small coordinator. `test_it_keeps_a_long_history_within_its_memory`
  in test_smallest_coordinator.py is expected to fail. With the longest names, its 500th commit of 200 tables got `53200`, at 100,000 rows.
- **Very large statements** were reported at 262 MB, where 240 are promised. About 54 MB of such a figure are the program's pages,
  which the system can drop. Without those, three parameters of 60 MB at once still reached 308 MB, and three texts of 16 MB 263 MB.
  A message's copies, and the key of its result, were made for no statement, so nothing could refuse them. The copies now have an account,
  and the key hashes long parts in place. Those runs then reached 170 and 200 MB.
  `test_a_long_parameter_is_refused_before_it_is_copied` in tests/integration/limits/test_prepared_memory.py shows it.
- **Still open:** of 24 such runs, one passed 240 MB. Three `CASE`s of 400,000 branches at once reached 242 MB before they got
  `53200`. The parser takes its memory with `malloc`, which is counted but cannot wait or be refused.
  tests/integration/limits/test_smallest_coordinator.py sends eight at once. It is expected to fail, but not strictly.
