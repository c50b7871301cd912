# 3202. Records of loaded objects and requests passed the memory flag

- **Found by** the fixer of nodes, a model, from a lead.
- **Shown:** under a flag of 192 MB, 4 million marked objects took a coordinator to 574 MB, and 174,000 request IDs of 254 bytes
  to 297 MB. Small statements then got `53200`.
- **Cause:** the log's bounds know nothing of the nodes' memory, as in bug 2153.
- **Fix:** a coordinator refuses, before logging, a write that adds to either kind once that has a third of its memory beyond
  128 MB. A repeat, and a load that forgets as much as it adds, go on.
- **Cost:** `54000` comes sooner: for objects under 512 MB, and for request IDs under a few GB. A larger coordinator can still
  fill a smaller one of the same cluster, and the million rows of `sys.history` have no such bound.
- **Test:** tests/unit/catalog/memory_room_test.cpp. Filling the program takes minutes, so that was run by hand.
- **Also open:** at a flag of 192 MB, very large statements took a coordinator to 262 MB, with its program's pages; 240 are promised.
