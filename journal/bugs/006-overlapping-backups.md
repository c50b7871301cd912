# 6. Two overlapping backups both succeeded, and neither restored

- **Found by** the tester of the operator's tools, a model.
- **Shown:** A stalled first run went on after a second had finished, and deleted its files.
- **Cause:** Each run deleted what it did not need before it wrote `complete`, which it overwrote.
- **Fix:** `complete` is created conditionally and holds the manifest, so it alone decides which run's catalog counts.
  Only the winner deletes.
- **Test:** `test_an_overtaken_backup_leaves_the_finished_one_whole` in tests/integration/store/test_backup.py.
