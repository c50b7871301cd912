# 7260. A node could end because one listing missed a checkpoint that was being replaced

- **Found by** the tester of stores, from reading, a model.
- **Shown:** it was never seen on a running cluster. MinIO's listing missed both the old and the new key of a replaced
  object 5 times in 3,486.
- **Cause:** three places took one listing without the expected checkpoint for a damaged store.
- **Fix:** `NewestCheckpoint` lists again until it finds one, or no marker has been written during a listing.
- **Cost:** three further listings before such an error.
- **Test:** `ListingsThatMissAReplacedOneProveNothing` in tests/unit/meta/checkpoint_test.cpp.
