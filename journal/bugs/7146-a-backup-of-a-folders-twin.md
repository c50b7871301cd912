# A backup of a stopped folder copied the database of its running copy

- **Found by** the tester of connectors and tools, a model.
- **Shown:** `varve backup --dir` succeeded while that cluster was down, with the rows of a copy that had been made with `cp -a`.
- **Cause:** the copy has the same ports and secrets, and the backup did not ask whose nodes those were.
- **Fix:** a backup needs the folder's own replica and stand-in to hold their locks. `varve node start` likewise refuses while no replica of the folder runs and their ports are taken.
- **Cost:** none. A backup of a stopped cluster now fails at once.
- **Test:** `test_a_stopped_folder_does_not_reach_its_running_copy` in tests/integration/store/test_backup.py.
