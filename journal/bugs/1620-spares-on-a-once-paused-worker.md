# 1620. A stage could not read from a worker that it had once given up on

- **Shown:** pause a worker during a shuffle, resume it, let it get the spares, and kill another. Any reply from the first that took
  over 10 ms was taken for a loss, and all was made again (30 units, and none after the fix). Stopping it for 100 ms at a time made the replies late.
- **Cause:** a running scan's list of lost holders only grew.
- **Fix:** a relocation lists no lost output, so its holders leave that list.
- **Test:** `IsReadAgainOnceAnOutputMovesThere`. The run on a cluster depends on timing, so it is not among the tests.
