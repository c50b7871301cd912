# 7051. A late write of the old cluster stopped a restored database

- **Found by** a reader of the journal, a model.
- **Shown:** a PUT of the old slot 288 landed after a restore to the same location. The new log reached that number after 29 commits,
  and all replicas ended with "belongs to another log", also at each start.
- **Cause:** a restored log went on under the keys of the one that it replaced.
- **Fix:** it begins at the slot whose number is the time of the restore in microseconds. That is above all slots of any earlier log, so late
  slots, seals, markers, checkpoints and deletions all concern the truncated past, which the protocol already ignores. The number is
  part of the restore's claim. If each run chose its own, a paused run could put a higher checkpoint over a database that is in use.
- **Not chosen:** a generation in the keys needs a pointer to the present one, which a late write can replace, and changes every key's reader. A
  random first slot may lie below the old log, whose late checkpoint would then be the newest. A fixed lead fails when one backup is restored twice.
- **Cost:** a restore that 0.5.0 left unfinished must begin again in an empty prefix. The order rests on the restoring host's clock only
  if the replaced database was itself restored: that clock must not be behind the earlier restore's.
- **What remains:** table files keep their keys (7340).
- **Test:** `test_late_writes_of_the_replaced_log_do_no_harm` in tests/integration/store/test_restored_database.py.
