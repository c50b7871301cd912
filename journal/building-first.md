# Building first, and without rounds

## The problem

[The first work on settling](settling.md) left `retail` at 35, 36, 110, 427, 720, 656, 879 and 1,243 queries a second in its first eight minutes, on 200 million
lines. The goal is half of the final rate in the third minute, and 90% in the sixth. And 20 billion lines must settle on 256 cores in well under an hour.

All figures are from single runs on a crowded machine, unless they say otherwise. The changes of pace were not timed apart from each other.

## Who waited for whom

This is the coordinator's log of dd1acb8d, on 200 million lines of `retail` and about nine cores.

| Seconds | What ran | What it waited for |
|---|---|---|
| 0 to 27 | Only queries | 250 samples for the order, and then the compactor's next look |
| 27 to 123 | The sort's 16 steps | By its cost, it got about 40% of the cores. Queries on unsorted rows took the rest, for 40 answers a second |
| 79 to 181 | The first four summaries | The round lasted as long as its slowest, which took 95 s for 38 s of CPU |
| 92 to 144 | The merges of 16 weeks that two steps share | |
| 124 to 191 | Three copies, in two rounds | The second round began after the first one's slowest part, 12 s after most had ended |
| 181 to 296 | Ten more builds, three at a time | For 46 s none ran, since one build's step to the newest version presumably held the round |

| Core-seconds | Then | Roofline |
|---|--:|--:|
| The sort, by its cost of a row | 340 | 60 |
| Copies, likewise | 200 | 30 |
| 14 builds of summaries, by the log | 270 | 40 |

So all the work is about 90 s of those cores, and it took 300. **The pace and the order cost more than the work did.**

## What changed

**Upkeep goes first.** In a closed loop, queries take every core that they are left, and each costs twenty times what it will. So any core that the sort
gets serves them sooner.

| Option | Verdict |
|---|---|
| Raise upkeep's priority | That needs a privilege |
| Give upkeep more threads | Each needs memory |
| Admit fewer queries | Only the table's own coordinator knows of the hurry, and cores would be idle whenever upkeep waits |
| A worker that has such upkeep moves a query's scan to its long lane after 10 ms | Chosen. Queries get what upkeep leaves, and those that derived files serve stay quick |

It holds only while the table's queries want over half of the threads, and the choice would spare over 30% of them. **The price is the first minute or two,**
in which dear queries, and the scans of `UPDATE` and `MERGE`, are several times slower than before.

**No rounds.** A planner now waits for a free place, and never for the slowest build (`running_builds.h`). All builds of summaries share one line for their
queries, in which each counts by the memory that its cells should take.

| Five or six cores, four workers | Queries a second, by minute | All of the first choice was built after |
|---|---|--:|
| `retail`, 70 million lines | 40, 74, 488, and about 570 at the end | 117 s |
| `retail`, 80 million | 22, 38, and then the run ended | 122 s |
| `marketplace`, 60 million | 94, 203, 364, and about 350 at the end | 107 s |

On a quiet machine and 200 million lines, `marketplace` went from 71, 27, 94, 143, 200, 233, 261, 206 to **34, 41, 147, 395, 325, 380, 404, 381.** That commit,
2e2816da, also had plain joins for cells, and nothing of what follows here. So the sixth minute met the goal, and the third missed it with 38%.

## Cheaper builds

I expected the cells to be dear. But the dearest summaries took 260 ns a row for few cells. `EXPLAIN` showed that the planner put off the join with the calendar,
and summed by day first: 919,000 partial groups for 58,000 cells. It allows that up to a growth of four, and the flag for a missing partner had halved the seven.
Queries for cells now put no join off. These are the workers' nanoseconds a row, for 11 million lines:

| The summary is by | Cells | Before | After |
|---|--:|--:|--:|
| Week, channel, three levels of products, promotion | 68,000 | 151 | 73 |
| Week, store, channel, category | 509,000 | 271 | 131 |
| Week, area, product | 2,426,000 | 498 | 340 |
| Four others | | 35, 53, 120, 42 | 29, 49, 128, 42 |

The sort's profile is flat, and the machine's noise was larger than each gain. So I compared samples of the profile with those of LZ4, whose work stays the same.

| Change | Gain |
|---|---|
| Integers are scattered in as few bytes as their range needs | Moving them fell from 1.33 and 1.21 times LZ4 to 0.98 and 1.04, which is 3% of a sort. A large column also needs fewer passes |
| The encoder does not copy a sorted chunk | Within the noise |
| A copy is not sorted by its rows' origins, in whose order they arrive | Three passes of the radix sort fewer. It was not timed |
| Texts' bounds by their first eight bytes, and a cheaper hash | None, so it was dropped |
| LZ4 with its functions inlined, or conda-forge's | 0 to 30% of LZ4 in a small test, which is under 3% of a sort. Not taken |

## At a hundred times the rows

- **The planner holds.** Its model with 8,000 files and 64 workers wrote each row 2.01 times, kept 115 or more of its 128 lanes busy, and took 15 to 136 ms for a plan.
- **Slices would have been sorted by rows.** A slice gave its whole period's 190 million rows as its bound, which is too many for a sort by columns on a worker of 10 GB.
  It now counts the row groups that its keys can be in. I found that by reading.
- **The network took a third of the cores** in a sort of two billion lines on separate hosts. The workers received 950 MB/s to write 220, though queries and standbys had a part in that.
  Each input came through its owner, which first had to fetch it. Each output went to an owner, which converted it just before the second pass replaced it. Now a rewrite of four million rows or more reads
  from the store, and the first pass over wide periods warms nobody. By count, that makes two transfers of a row at the workers out of six in the first pass, and four out of five in the
  second. The store sends the table once more. **On one machine it made no measurable difference.**

A run of five billion lines on 24 workers then sorted 12 million rows a second in each pass, and showed more. **These four changes came after it, and have only unit tests or none.**

| Seen | Cause, by reading | Now |
|---|---|---|
| Two summaries were built during the sort, and kept 150 GB of replaced files for eight minutes | A build pins its version | Chosen summaries wait for a sort of over 40 million rows a thread |
| The first pass took longer than a hurry's five minutes, so the hurry may have lapsed | A hurry is renewed only if the sort advances, and the first pass's outputs counted as unsorted | Rows that were never sorted count twice |
| At two billion lines, one summary's steps failed, and its builds took half of the cores for good | Nothing limited builds | Long builds that follow each other get pauses of 1, 3 and 7 times their length |
| **Only one of seven summaries served 28 minutes after the load,** and shuffles filled three workers' disks | Steps to the newest version, or the search for spreads, whose queries counted for no memory | The latter count by their slice's rows. The steps are not limited |

## Lack of memory

A hurried scan counts as light, and a light one does not wait for room. So it could fail three times at once while a sort held its worker's memory, and the whole build began again.
A build that goes first now waits as heavy queries do, and a piece that still fails runs once more alone. The failures on `marketplace` with workers of 1.5 GB were all of summaries that had
been built before, so they were probably steps.

**I could not make the failure happen, so the cause is not proved, and no run or test has reached the second try.** Four declared summaries and two copies of 24 million rows were built
on workers of 500 MB before the change. After it, `retail` settled with 16 million lines on four workers of 550 MB, with no lack of memory.

## Not built

- **One scan for many summaries, and coarse ones from fine ones.** The cheapest summaries take 30 to 50 ns a row, which bounds what that could spare each. It would matter for a table that its caches cannot hold. Builds
  that begin at the piece where the others are would then share their reads.
- **A load that sorts.** On defaults the order comes from the queries, which follow the load.
- **One pass for wide periods.** That needs a shuffle of whole rows.
- **Scratch blocks in memory,** on large workers. Writing and reading them is 13% of a sort's profile, but a worker of 16 GB has room for only about half of them.
