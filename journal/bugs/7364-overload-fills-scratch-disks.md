# 7364: Overload fills the workers' scratch disks (open)

- **Found by** the run at [twenty billion lines](../twenty-billion-lines.md#the-runs), where 47 queries got `53100`.
- **How it showed** at a small size. A worker has 100 MB for rows between stages. A query that needs two thirds of that gets `53100` while
  another holds as much. Nothing is lost, and the disk keeps its other half.
- **Cause.** Queries are admitted without regard to that room, and `ShuffleStore::Reserve` can only refuse.
- **Tried.** No fix. A query that waited while it held room could block another for good, so it would have to give up its rows and start again.
- **Test.** tests/integration/limits/test_scratch_disks.py is expected to fail.
