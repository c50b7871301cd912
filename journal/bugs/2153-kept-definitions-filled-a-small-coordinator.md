# 2153. Kept definitions filled a small coordinator

- **Found** by a reader of the journal, a model: after 2,270 comments on a table of 1,600 columns, a coordinator of 256 MB
  could not insert a row.
- **Cause:** the log's bound of 512 MiB knows nothing of the nodes' memory.
- **Fix:** a coordinator refuses a write that keeps more definitions once they take half of its memory. It does so before
  logging, so the log's rule and its replay are unchanged. Definitions still do not share their unchanged columns.
- **Test:** `test_kept_definitions_leave_a_small_coordinator_room` in tests/integration/limits/test_long_rows.py.
- **Cost:** under 1 GB, `54000` comes sooner. A larger coordinator can still fill a smaller one of the same cluster.
