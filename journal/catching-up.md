# Summaries that catch up

## The problem

[At five billion lines](two-billion-on-defaults.md#from-the-load-to-full-speed), one summary of seven served after 28 minutes beside the writes. At two billion,
summaries that had missed a write never served again, since their queries took the cores. [Summaries inside](../docs/inside/summaries.md#catching-up) describes the result.

We had blamed starved steps and a short retention. Reading the step showed a cause that no share of the cores would have cured. A store's move has too many rows for a small
step, and a large step encloses all that has changed in one condition on the keys. That store has every category, and a moved product has about every area. So
both together touch all cells, and the summary was built anew. **A build of over two minutes always misses both kinds of move,** and so was followed by another.

## Getting past many changes

| Option | Verdict |
|---|---|
| One condition for each kind of change, joined by `OR` | Not built. It needs no earlier versions. But each product's move would compute two whole categories again, which reads every row group, and further moves arrive meanwhile |
| One step for each missed change | Not built. A looked-up table that gets a load each second would bring changes as fast as steps end |
| **Try one step, and go halfway first if it is neither small nor of one kind** | Chosen. Any number of small changes stay one step, and each large one costs a logarithm of tries |

A try that fails would fetch 65,536 moved rows, and may scan much for them. So it is skipped if members of the usual size would have eight times as many.

## Leaving the steps their cores

| Option | Verdict |
|---|---|
| Each dear query waits for as long as its rows would take | Not built. In an open loop that only delays the flood |
| Each waits until the step ends | Not built. On an idle warehouse, a query of 0.2 s would wait for seconds |
| **Together they get a quarter of the threads, and wait for the step or their turn** | Chosen. A lone query never waits |
| Queries give way to those steps, as to a first sort | Built in c18581d5, and taken out. See below |
| A writer's step goes on after its 15 s | Not built. The table's upkeep is mostly on another coordinator, which would begin the same step |

Three smaller causes were found by reading, and **none was timed by itself.**

- Steps ran at a low priority on the coordinator, and passed it on to the threads of shared pools. No thread of a pool inherits a priority now.
- After a writer had missed its step, each later one began that step again, beside upkeep's own, and gave up after 15 s.
- At 20 billion lines a map of classes has 48 MB, and all of them shared 256 MB. They may now take a quarter of the memory.

## What was measured

A scaled `retail` had 40 million lines, 160 stores and 15 summaries, on four workers and two cores. It missed 14 corrections and 14 changed dimensions while `main` had no worker.
Then came 95 queries a second, which is about its capacity, with writes at three times their pace. The machine was crowded, with a load average of 60 to 90.

| | Before | Steps go first | The same again | Steps beside queries |
|---|--:|--:|--:|--:|
| Summaries that were built anew | 1 | 0 | 0 | 0 |
| All served after, s | 33 | 69 | 45 | 38 |
| Refused | 0 | 650 | 0 | 0 |
| Stretches of 10 s with a p99 over 1 s, of the first seven | 2 | 5 | 2 | 1 |

Only the last two ran side by side. Going first gained nothing, and may have caused the refusals, since every query of over 10 ms gave way while a single summary lagged.

**So the collapse did not come back at this size, with either program.** A build takes 3 s here, and misses no further move. No query waited either, since few read 8 million rows.
What the run does show is the needless build. `test_lagging_summaries.py` shows that and the waits without any load.

**It did come back once a build outlasted the writes' cycle.** A narrow table had 120 million rows, two workers and two cores. A correction, an item's move and a shop's move took turns, 2 s apart.
One summary was declared, and an open loop then asked for 150 s what it would serve. The programs ran side by side, apart from the last column.

| Queries a second | Before | After | After, and steps that follow a declared build do not give way |
|---|---|---|---|
| 1.5 | **Built 8 times, and never served.** The median was about 0.3 s | **Built once, and served from 26 s on.** The median was 0.02 s | |
| 6, which overloads the cores, twice | Never served | Never served | Served after 128 s in one run, and not within 150 s in the other |

A further pair at 1.5 agreed, until the machine stalled for 100 s. In the overload, each program refused a fifth to a half of the queries, and most of the time went to the declared build, which still gives way
to queries. So **the waits only delay a lasting overload,** since each query reads rows after its 20 s.

At 20 billion lines, five declared summaries kept up with all writes in closed loops. Corrections took 4 to 6 s, and changed dimensions 0.5 to 2.3 s. **But in ten minutes of overload
they took 18 and 11 s, and three summaries lagged at the end.** Whether those would have caught up afterwards was not seen.

## The oracle

Two planted mistakes were caught by the random histories, after 59 and 13,468 answers. In one, a search left out some places. In the other, the queries of a step to an earlier version read the newest.

## What is left

Catching up reads the versions in between, so a retention that is shorter than a build still ends in another build. Upkeep could pin each change as it goes by. That was not built.
This and the lasting overload are a [known issue](../docs/known-issues.md).

## Places

[They](steps-at-full-size.md#places-which-were-built-and-taken-out-again) are back. On that portal, 30 answers of 26 shapes were computed anew after steps that used them, and all were right.
The random histories now sort their table for odd seeds, take the workers from `main` for some seconds, and have a write that is too large for a small step.

The first such write changed 120,000 equal rows, and no step went halfway. Equal rows are netted into one before they are counted.

## Builds beside a sort

At 20 billion lines, builds twice began on a table that was about to be sorted, and pinned 600 to 730 GB of replaced files. They had waited only while upkeep hurried, which it does not
after a restart or without traffic. They now wait for as long as the sort advances, and end if the order is chosen later than they began.

In that run a summary with a distinct count took ten minutes to build, mostly for 2,400 slices of its search for spreads. There are now at most 128. **That changes only tables
of over a billion rows, and has not run on one.**

## What upkeep costs

We had expected to find much of the workers' CPU that belongs to no query. **Steps are a small part of it.** On the scaled `retail`, a minute of all writes without queries took
14 core-seconds of the coordinator and the workers, which includes the writes themselves. That profile is flat. The rest of upkeep is the choice and its builds.

`marketplace` had 200 million lines, eight workers on six cores, and only 6 GB of cache. Each write was sent alone, once.

| Core-seconds of all processes | With the index of buyers | Without |
|---|---|---|
| A correction that updates | 0.5, 0.7, 0.9, 3.7 | 0.4, 0.4, 0.6, 0.8, 1.0, and 3.1 for the first |
| One that deletes | 4.4, 5.7 | 0.3, 0.5, 0.9 |
| A moved listing, in this order | 5.7, 1.5, 1.1 | 8.0, 13.1, 2.8, 1.1, 0.9 |

A trace showed that a deleted row has the index read all its 63 million cells, and then the buyers of the whole table. The choice no longer takes that index. A move's first runs
had to fetch the column of listings into the caches, by our guess. Corrections committed in 0.6 to 1.1 s.

**Copies were left as they are.** A compaction of recent files has four parts built again, at 2 to 3 s each. In one log that came twice in ten minutes, which is under a twentieth of a core.
