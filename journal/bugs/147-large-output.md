# 147. One large result overfilled the coordinator and failed bystanders

- **Found by** the tester of overload, a model.
- **Shown:** 780 MB at a flag of 512 MB, and `53200` for small queries.
- **Cause:** a batch was a whole row group's output, and every thread could send one while any credit was left.
- **Fix:** a worker sends an output over 256 KB only if its window has room. Otherwise it parks it beside the shuffled
  rows, in pieces of about 14 MB that it hands over while they are made. The coordinator fetches it 2 MB at a time, into
  an eighth of its memory and then its disk. Only then does the scheduler see the batch, so a lost worker still costs
  nothing but its units. The coordinator peaked at 137 MB.
- **Test:** tests/integration/queries/test_large_outputs.py.
- **Changed test:** test_overload.py expected `53200` for some of 45 stalled cursors. Their rows now wait on disk, and it
  expects all of them.
- **Rejected:** letting the reader fetch pieces as it needs them. A worker's loss would then fail a query that has
  already shown rows.
- **Cost:** a parked output is copied more often, and may pass through both disks; not measured. If a disk is full it
  stays in memory, as before.
