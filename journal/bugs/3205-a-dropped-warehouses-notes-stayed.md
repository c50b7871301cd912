# 3205. A dropped warehouse's notes stayed in the store

- **Found by** the fixer of nodes, a model, among the neighbours of bug 2159.
- **Cause:** only that warehouse's workers deleted its notes of hot files.
- **Fix:** the sweep of samples, at a coordinator's start and every 10 minutes, takes them too.
- **Cost:** one more listing each time.
- **Test:** `test_a_dropped_warehouses_notes_go_after_a_restart` in tests/integration/store/test_leftovers.py.
