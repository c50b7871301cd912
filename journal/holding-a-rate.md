# Holding a rate: sessions, bursts and copies of groups

## The problem

At 200 million lines, `retail` gave about 1,030 answers a second in a closed loop, but an open loop at 826 had 628 queries refused within 102 s.
The cores were idle for a fifth of that time, which is only what a load of 80% leaves. So the question was what happens in the worst seconds.

## Method

The settled database ran on five or six cores with eight workers, 10 GB of memory and 8 GB of disk cache, under writes at a pace to match.
Each open loop was cut into stretches of 2 s, with every process's CPU and every statement's record. **Other work took up to a third of those cores,
and changed the CPU of a query by up to a factor of two.** All figures are single runs. They show causes, and prove no rate.

## Causes

| Cause | How we knew | Now |
|---|---|---|
| Each node was a session of its own, and Linux shares cores between sessions first. So eight busy workers left their coordinator a ninth of the host, and a lowered priority meant nothing between workers | During a correction, tiles with 2 ms of work took 1.8 s | Workers stay in their supervisor's session |
| The 24 steps of a correction computed on the coordinator at the priority of its dispatch loop | The coordinator went from 0.65 to 1.4 cores in those seconds | [They run behind queries](small-steps.md) |
| A queue stood once it had not been *empty* for 3 s, which is usual at 80%. Any hiccup of half a second was then refused at once | Reading the code, and a unit test | It stands once its wait has been over 0.5 s for 3 s |
| A worker was above 1.08 times the mean every few seconds by chance, and each time a group of its was copied for good | After 110 s, 40 of 94 groups were on two to eight workers, and 5.3 GB of distinct forms filled 15 GB of caches | A group is copied only from a worker that stays at 1.2 times the mean |

Sessions were tried by themselves, in two open loops of 120 s at 203 a second, which was 80% of the closed loop:

| | Refused | Tiles' p50, p99 | Worst p99 in 2 s of each correction |
|---|--:|---|---|
| A session for each node | 94 or more | 62 ms, 2.0 s | 2.5, 1.0 s |
| One for all workers | 0 | 39 ms, 0.76 s | 0.7, 0.9 s |

The second loop had more idle cores in its later half, so only part of that is the change. [An earlier entry](pacing.md) had turned one session down,
since a node that starts later cannot join it. That holds for coordinators, but every worker is started by the supervisor. Containers still need the pacing.

**The price** is that a host's workers together now weigh as much as one other session. Beside compilers they lost rate, and on a host of their own they cannot.
Long scans and upkeep now really get a tenth of contested cores, as they always did on separate hosts. In an overload of a minute, some dear tiles waited for all of it.

## What copies and standbys cost a cache that is too small

One cluster ran closed loops of 30 s, one after another, while each was switched on.

| | Workers' CPU a query, ms | From the store, MB/s | From peers | Distinct forms in 8 GB | Busiest worker over the mean |
|---|--:|--:|--:|--:|--:|
| Neither, twice | 8.5, 10.2 | 31, 38 | 51, 50 | 4.7 GB | 2.0 |
| Standbys | 9.4 | 67 | 48 | 3.9 GB | 2.2 |
| Standbys, and copies by the old rule | 10.7 | 40 | 90 | 3.7 GB | 1.3 |

So some copies are needed: at the full rate, a worker with twice the mean would want more than its two threads. With the new rule the busiest had 1.3 to 1.4 times
the mean. What it spares the caches was not measured apart. In a profile of such a run, about 45% of the workers' CPU went into fetching, converting and unpacking
what their caches lacked. Even without copies, 4.7 GB of forms take 7.9, since wide scans and groups each cache a column.

## Overload is still shed

`bench crowds` at four times capacity, on three crowded cores, in turns. These are timely answers a second from 5 s on, beside the capacity that was measured just before.

| Before | After |
|---|---|
| 444 of 907, and 887 of 1,794 | 759 of 589, and 1,221 of 1,019 |

One further run of the new program gave 91% of capacity at twice that, and 42% at four times. A surge is now cut about half a second later at twice capacity.

## Events

One open loop ran at 60% of the closed one, with 7 GB of memory and 11 of cache, so the hot data did not fit into memory.

| Event | Took | Tiles' worst p99 in 2 s |
|---|--:|---|
| From eight workers to six | 7.2 s | 1.9 s |
| Back to eight, with 1.9 GB from peers | 4.8 s | Under 0.5 s |
| **A product's change of subcategory** | 15.7 s | 5.5 s |

That change missed its 15 s, and so did every later correction. Their steps were thrown away and taken again by upkeep, and the cores stayed full. A lost disk, a pause and
a restart of all workers then fell into that overload, so they tell only that it did not end for two minutes: tiles waited 10 s, and 1,699 were refused. **That run did not hold.**

A later run had quicker steps, and fewer standbys in a cache that thrashes, whose gain was not measured apart. It sent 112 a second, again 60%, with writes at the pace of
twelve cores. Nothing was refused.

| Event | Took | Tiles' worst p99 in 2 s |
|---|--:|---|
| A worker is killed and loses its disk | 1.3 s | 0.4 s in the next 16 s |
| A worker is paused for 20 s | | 0.7 s |
| All are killed, and keep their disks | 5.4 s | 12 s, and over 1 s for 15 s |

`--churn` and a start from empty caches were not run.

## A share for hurried steps lost

Most late tiles had 3 to 100 ms of work, and had waited at their workers during a write. Hurried steps go before every scan that has had a slice, so the guess was that
two dozen of them starve such tiles. In a unit test they do. The commit "Try a share of half for hurried upkeep, in place of precedence" ranks them like other scans.
It was switched within one open loop at 150 a second, which was 80% of the closed one, with writes at the pace of twelve cores. Each stretch is about a minute.

| Hurried steps have | Precedence | Half | Half | Precedence |
|---|--:|--:|--:|--:|
| Tiles' p50 and p99, s | 0.03, 0.38 | 0.03, 1.04 | 0.11, 1.95 | 0.02, 0.38 |
| Tiles over 1 s, of about 9,000 | 2 | 100 | 637 | 10 |
| The slowest correction, s | 2.7 | 5.3 | 8.6 | 2.7 |

The machine was busier in the middle, so the share may be less bad than that. But **the guess was wrong:** where a scan waited long, its worker had two or three hurried ones,
not two dozen. Its turns had taken ten times their CPU, so the threads themselves lacked cores. What a write does outside the workers' queues is the next thing to trace.

So the present rules kept p99 at 0.4 s for those two minutes, and refused nothing in all four. That is no held rate: it takes five minutes, on twelve quiet cores.

## The fixed cost

Splitting a plan is 12% of the coordinator, and so 3% of all CPU. Copying and filling the kept plan is 7.5%, making plans 5.7%, and the event loops 16%.
Keeping split plans could therefore gain under a twentieth of the whole, against nearly half for the caches. It was not built.
