# 7050. A restored database answered times after its backup with the backup's rows

- **Found by** the tester of the operator's tools, a model.
- **Shown:** a read by time counted two rows. The database that was restored from an earlier backup counted one for the same time.
- **Cause:** the timeline went on from the backup's last slot, and took the days until the restore for a quiet period.
- **Fix:** a restore opens a gap in the timeline, and the new log's first timestamp closes it. Its times get `22023`, as other times in
  doubt do, in every statement that looks a time up. The gap does not end at the restore itself, since the old cluster may serve until the
  new one starts, and the restoring host's clock is not the replicas'.
- **Cost:** none. A database that 0.5.0 restored has no record of its gap, and still answers for it.
- **Test:** `test_the_times_between_a_backup_and_its_restore_are_refused` in tests/integration/store/test_restored_database.py.
