# 4270. A commit that lands after an outage keeps its early time

- **Found by** the tester of the store's fixes, a model.
- **Shown:** the store answered writes with 503 for 7 s during a `COMMIT`. A plain read 6 s in gave one row. Afterwards, `AT` that
  read's time gave two. So it was with 20 s, and on 0.3.0. No time that `AT` had answered changed its meaning.
- **Cause:** a slot was stamped once, and the same bytes were sent until the store took them. Plain reads go on from the old head meanwhile.
- **Fix,** for a slot that the store has not taken: each try gets the timestamp and clock origins that a new slot would. While the clocks are
  in doubt, or no majority is heard, it keeps the last ones. The commands, the calls to the store and the format are as before.
- **Why that is safe:** replicas have always offered different bytes for one slot. The first conditional write wins, and a proposer that is
  unsure reads the slot back. Whichever try wins was stamped before it was sent, so no commit is dated after its reply.
- **What failed:** ending a try at any error, and reading back before the next. That changed the order of calls, and
  `AProposerThatWakesAfterTruncationWritesASlotThatNobodyBelieves` no longer reached its case. Now `StoreCalls` makes the bytes anew as it repeats.
- **Cost:** a refused slot is encoded and hashed again for each try, about five times a second.
- **Still open** if the store takes the slot, and the outage begins before its seal is answered. So it is if a try hangs and lands late.
  Under constant writes, that should be the case in a good part of all outages. It concerns that one slot.
- **No fix can close that** while reads go on in an outage, and no disk but the store matters. Take the last write that a commit needs before it
  is shown, and two runs in which the store takes it. In the first, the answer comes, and reads show the commit. In the second, the outage
  begins with that answer's loss, and reads go on without the commit. Now let all nodes die. The store has the same bytes in both runs, but
  `AT` a time in the outage would have to differ. A further record, such as a date of landing, only becomes that last write.
- **Not chosen:**
  - *Holding plain reads while a slot is under way.* That closes the gap, but reads are promised to go on.
  - *Refusing such times.* After the restart above, that is every time since the last slot.
  - *Letting the next slot say when the last was shown.* That would help wherever a replica lives through the outage. But it changes the format,
    and a time that `sys.history` has listed would come to mean another version. It was not built.
- **Tests:** `ACommitThatWaitsOutAnOutageIsDatedAfterIt` in tests/sim/meta_cases_test.cpp, and `test_a_time_in_an_outage_gives_what_a_read_then_gave`
  in tests/integration/store/test_reads_beside_a_troubled_store.py. Its case of a refused seal is expected to fail.
- **Fixed in 0.5.0:** such a time [is refused](../times-in-doubt.md), and the test passes.
