# 2147. At a quota, the idle log used up the room that is kept for DROP

- **Found** by the tester of the operator's tools, a model: with a catalog of over 256 KB and nobody sending anything, the
  log wrote 1,049,000 bytes, and `DROP TABLE` then got `40003`.
- **Cause:** a checkpoint of that size was not made in a full store, so the log was never cut, while rounds and each
  coordinator's holds went on at their usual pace.
- **Fix:** the size of a checkpoint is now estimated with the log since the last one.
  Where it does not fit, a slot says so, and each pause between rounds is a quarter of the time since then, or since the last
  commit that may free room. A year then takes about 60 rounds. Commits that free nothing stand back too (2148).
- **Not chosen:** a reserve as large as the checkpoint. One object cannot be gigabytes, and several cannot be put back all or
  nothing: each try would fill the store again, and shut the log out where use is counted late.
- **A wrong guess:** that each replica could decide on the pace by itself. Only the one that saved the checkpoint knows its
  size, and the others propose any round that is a second late.
- **A second wrong guess:** that a checkpoint could take half of the room, and not a quarter. Earlier ones are deleted late, so
  three of 365 KB lay in the store at once, and the test failed now and then.
- **Also:** with slow rounds, added room would have gone unnoticed for days, so the proposer looks for it at the usual pace.
  A replica that has just become the proposer no longer logs that the store has room before it has tried.
- **Test:** `test_an_idle_log_that_cannot_be_cut_leaves_its_room`, which on 0.3.0 leaves 29 bytes.
- **Cost:** in that state versions expire late, and a dead coordinator's lease of 20 rounds lasts at least seven times as
  long. A slot has one more field.
- **What remains:** what users ask for still takes room: a read by a recent time logs a slot, and so do changes to grants. A
  checkpoint that is under way when the store fills can take the released room.
- **The finder's script asks for more than the promise.** Before its `DROP` it waits until the idle log has written 1.3 MB or is
  refused, and now gives up with "the log stood still". The promise is that `DROP` goes on, not that an idle log keeps writing.
  The test is that script, but waits for the log to rest.
- **Checked** by a model that did not write the fix: the script is at fault. It still ends with "the log stood still", before it sends
  its `DROP`. With a wait of 30 s, or 15,000 rounds, in place of that line, the `DROP` commits and frees every file.
