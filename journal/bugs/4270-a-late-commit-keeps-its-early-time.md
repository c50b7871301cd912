# 4270. A commit that lands after an outage keeps its early time

- **Found by** the tester of the store's fixes, a model.
- **Shown:** the store answered writes with 503 for 7 s during a `COMMIT`. A plain read 6 s in gave one row. Afterwards, `AT` that
  read's time gave two. So it was with 20 s, and on 0.3.0. No time that `AT` had answered changed its meaning.
- **Cause:** `Replica::NextSlot` stamps a slot once, and `StoredLog::Propose` sends the same bytes until the store takes them. Plain reads
  go on from the old head meanwhile. By reading, every commit has this gap, which usually lasts as long as its writes to the store.
- **Still open.** These fixes were worked out by reading. None was built, since each changes the commit protocol or breaks another
  promise, and no time was left to run the fault tests on it.
  - *Stamp each try anew.* A write that timed out may still land, so the proposer must accept any of its tries as the winner. One slow
    write keeps its early time all the same, so this only narrows the gap. Retries would have to move from the store's calls up to the
    replica, and rounds and clock origins be made again each time. Bug 4003 needs the same step.
  - *Hold plain reads while a stamped slot is under way.* That closes the gap, but reads are promised to go on while the store takes no writes.
  - *Date a commit after it has landed.* That closes it and keeps reads going. The time needs a second record, which a majority has before
    the version is shown, and which a successor can make if the proposer dies. So it changes the stored format and adds a step to each commit.
    If that record is in the store, it can be late itself.
- **Test:** `test_a_time_in_an_outage_gives_what_a_read_then_gave` in tests/integration/store/test_reads_beside_a_troubled_store.py is
  expected to fail.
