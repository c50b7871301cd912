# 210. A stand-in whose folder was moved wrote into the next cluster

- **Found by** a tester of the operator's tools, a model.
- **Shown:** After `mv D D.old` and `varve up --dir D`, the old log's slots landed in the new store, which never started
  again.
- **Cause:** The stand-in locked its folder by descriptor, but wrote by path. Nodes noticed a deleted lock file, and not
  a moved one.
- **Fix:** The stand-in reaches its files through the descriptor, and any node ends once its lock file's path leads
  elsewhere.
- **Test:** `test_a_store_that_was_moved_aside_leaves_its_successor_alone` and
  `test_nodes_end_when_their_folder_is_moved` in tests/integration/failures/test_lost_folders.py.
