# The scan ledger, stealing and hedging

## The problem

Row groups are scanned by whoever has time, and workers die or wake late with results for work that was given to someone
else. Every row group must still count once. Spark (pull request 36564) and ClickHouse (pull request 86414) are both
reported to have had bugs of this kind: two attempts that both counted, and an empty answer when no worker was left.

## Decisions

**A batch names its units, and is accepted whole or not at all.** A batch per unit would make every overlap harmless,
but then no partial aggregate spans two row groups, and the coordinator merges one result for each. Batches of up to
200 ms keep the merging small and bound what a death loses. The cost is that one overlapping unit spoils a batch. To
keep that rare, a late batch that wins has its units revoked from whoever holds them now.

**Each unit has one holder, and anyone may deliver it.** Tracking every attempt at a unit was the first sketch. One
holder is enough for liveness, since a holder either delivers, gives the unit back, fails or is replaced, and safety
needs no holder at all.

**The coordinator arranges thefts.** Workers could steal from each other directly, which saves a hop. But then the
coordinator would not know who holds a unit when the thief or the victim dies, and would have to issue again everything
that either might have. Through the coordinator a theft is three small messages. The thief's preference travels as a
list of units; the victim alone knows which are unstarted and how long they would wait, so it decides.

**Silence and slowness are different.** A worker with scans sends a heartbeat every 50 ms from its network thread.
Eight missed beats move all its units, whether or not anyone is idle. A worker that speaks but does not deliver may
merely be overloaded, like all the others, so only idle workers repeat its units, and the delay doubles. The coordinator
ignores silence for a moment after it was itself stalled: otherwise every pause of a coordinator would condemn all
workers at once.

**A link is an incarnation.** All of a scan's state at a worker belongs to the link that it came on. No message carries
an attempt number, and a restarted worker cannot be confused with its predecessor.

None of these alternatives was built; the figures of the chosen design are in
[the figures of 0.1.0](figures-of-0.1.0.md#single-faults).

## What the simulator showed

The `scan` scenario runs the shipped scheduler and queue. Its batches carry the row groups that were really scanned,
apart from the unit numbers that they claim. The first 20,000 seeds passed at once. Removing a rule was caught at these
seeds:

| Rule removed | First failing seed |
|---|--:|
| Reject a batch that overlaps accepted units | 8 |
| Reject a batch that names a unit twice | 104 |
| Issue a rejected batch's other units again | 539 |
| Issue a lost worker's units again | 1 |
| Issue a silent worker's units again | 5 |

The second rule looked unreachable, because a worker's queue is a set. It is not: a unit can be taken from a silent
worker, come back to it, and enter the batch that already holds it.

The first run of a million seeds stopped at seed 343339 with "a scan never ended". The fault was the check's. That seed
leaves one thread with 300 ms units and about 1,250 of them, which took 732 simulated seconds, with no unit wasted,
where 600 were allowed.
The limit stays, and a run that passes it must now deliver a batch every minute and have none rejected.

A million seeds then passed, at commit `37d296c`. A review found that the new check had lost its bound on time: a
scheduler that delivered one batch a minute would pass. Requiring a busy worker past the limit was
still too lax: workers that stalled for 585 s and then recovered passed in all of 200 seeds, where the plain limit failed
11. Now a run gets extra time only if, from 10 s after the last fault, some worker was always scanning and no batch was
rejected. Seed 551289, which takes 620 s, keeps that path tested.

The resize scenario failed in the same way at seed 118, where the only worker drew a unit of 808 s. In 10,000 seeds, all 21
such failures had a unit of over 800 s under way. Our first cure restarted every worker at the end, but a restart issues
all held units again, and so would hide stuck ones. The scenario now waits for the units under way before its limit starts.

## Measuring single faults

Stealing normally starts when the first worker runs dry, near a scan's end, too late to aim a fault at. The benchmark
therefore pauses all workers but one until the coordinator has noticed, starts the scan, and wakes them: one victim holds
all 10,000 files, and seven thieves start at once.

Once reuse was on by default, the benchmark stopped with "the scan ended before its fault". Faster scans were the first
guess, and wrong: the scan still took 3 s. The query that reveals the paused workers was now answered from an earlier
result, in 7 ms, so they got their usual files. The first theft came after 2.9 s, against 0.2-0.3 s when that query
reached the workers. It now forbids reuse, and a reused file no longer counts as scanned.

Two early runs failed and are not among the figures. In one a warm read took 56 s during a store outage, and in the
other a commit ended with 40003. Both spanned the same minute, in which an unrelated process exhausted the host's memory
and the kernel stalled everything until it had killed it.

## What the later steal rule costs a slow worker

Since a worker yields only work that would keep it busy for 200 ms, a scan with one of 16 workers ten times slower takes
1.22-1.23 times as long, against 1.06-1.14 before. The later runs shared their machine, so the rule may not be the cause.

## Losing a worker, with stealing by measured rates

Six scans of 10,000 files, two for each fault, were exact. Against one calm scan of 3.26 s, kills took 3.11-3.23 s and pauses 3.38
and 3.71 s; at most 59 files were scanned in vain. Each scan needs about 10 s with its preparation, so all 200 of
`python -m bench.faults --runs lost` take over half an hour, and were not run.
