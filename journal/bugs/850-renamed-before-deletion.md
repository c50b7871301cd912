# 850. A node ended if its lock's folder was renamed and then deleted

- **Found by** tests/integration/failures/test_lost_node_files.py, which failed in one of three full runs.
- **Cause:** a node that looked between the two steps took its cluster for moved.
- **Fix:** it ends only if the lock stays moved for 400 ms. The test is unchanged. A first fix counted two looks, which
  gave a supervisor only 50 ms.
