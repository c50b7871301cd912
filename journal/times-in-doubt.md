# A time in doubt is refused

## The problem

A slot is stamped before it is written, and readers see it only once a majority of the replicas has it. If the store took the slot and
then went away, plain reads missed the commit for the whole outage, while `AT` a time in that outage later had it
([4270](bugs/4270-a-late-commit-keeps-its-early-time.md)). So it was when the clocks were set back in an outage
([4541](bugs/4541-a-clock-step-in-an-outage-freezes-the-stamp.md)). The entry of 4270 proves that no stamp can be right in both of two runs
that leave the same bytes in the store. So the only honest answer is a refusal.

## The rule

The next slot says by when its predecessor was shown, if that was over 1.5 s after its stamp and it had commits. The times between get
`22023`, but for a commit's own time. A read past the last slot already logs a slot first, so no answered time changes.

- **Unknown needs no case of its own.** Each replica notes when it first knew that a majority had the slot. That can only be too late, so it
  is safe. A replica that starts after a crash learns it then, and so puts the whole stop in doubt.
- **The delay is the larger of two measures.** The boot clocks miss a reboot, and the wall clocks miss a step back. The first measure is what
  ends 4541.
- **Replicas share the least measure.** Otherwise one that restarts, or is paused just after its write, would put times in doubt that the others
  saw pass promptly. It also keeps `now()` after a slow commit answerable: with three replicas, the one that completes the majority has measured
  before any coordinator can know.
- **An empty slot follows a commit after 3 s,** if no other has. Without it, the next slot may be a round 30 s later, and a crash of all
  replicas in that time would put the whole stop in doubt. It costs two PUTs for each isolated commit, and nothing under steady writes.

## Not chosen

None of these was built.

- *Refusing every time between a stamp and its showing.* Under steady writes a slot is nearly always under way, so `now()` would mostly be refused.
- *Ending the doubt 1.5 s before the showing.* That is the same tolerance without a jump, but a read late in a long outage would stay wrong.
- *Answering such a time with the earlier version.* The showing is only an upper bound, so that could miss a commit which reads had seen.

## What went wrong on the way

- The follow-up slot broke `AStepThatIsShorterThanTheLogWasIdleMissesNoCommit`, which took the commit for the last slot. A step back is counted
  from the last slot, so any round had the same effect, and the test passed only by its hour between rounds. It now asks for the time
  that lies one step before the last slot, which still precedes the commit.
- After a crash in which the clocks went back 8 s, the boot clocks' measure put the next 8 s in doubt, and `now()` was refused on a healthy cluster.
  `test_the_stores_clock_shows_a_step_in_a_stop_that_the_boot_clocks_do_not` caught that. A replica that has just started now goes by the wall clocks alone.
  A later time is then answered as of the second moment that showed it.
- The simulator's oracle got a new check: no answered time has a commit that a read which began later missed. Its first form failed in four
  scenarios, all with a single replica whose clock was 3 s behind. The check compared that clock with the true one, and was wrong.
- Changed timing led seed 751 of `meta-repairs` to an older fault. A replica that had been paused for 12 s counted the pause as the store's
  latency, so commits waited for a slow store that was in fact away. `StoreCalls` now leaves gaps between its ticks out.

## Size

The rule removed no line, since it replaces no mechanism. It added 48 to the catalog, and about 35 to `SlotClock`. That class
took the replica's other work on clocks with it.
