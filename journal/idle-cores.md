# Idle cores beside waiting queries

## The problem

A closed loop of the [retail portal](retail-workload.md) kept 7 to 8 of 12 cores busy. The median tile took 22 ms, while a
store's p99 was 2 s and the chain's over 30 s.

## Causes

All were found by reading the code against that traffic, which has thousands of shapes where the older dashboards had 14.

| Cause | Now |
|---|---|
| A shape that had never run counted as heavy, and its rows at ten times their cost. So a tile over a year went to the long queue, and then [rested](pacing.md) | A new shape is judged by how new ones have lately turned out. Two that run for over a second end that trust |
| Each light turn that waited for a core quartered the share of heavy work, which doubles in 64 ms. At hundreds of turns a second, 1% of them held it at a 32nd | Waits are added up, and judged every 16 ms |
| A tile of a few milliseconds took a whole width of admission, as it spans many row groups | A light shape counts one thread for each 25 ms of its last run |
| A comment with letters in its tag made each request a new shape. The workload's tags are digits, so this did not show there | Comments are left out |

## The gain

Commit cd58791 against the same with only this change, in turns on an idle machine: 200 million lines, 12 cores, a closed loop of
24 clients for 60 s after 40, with no reuse and no writes. The store and the cache were in a memory file system. Six answers of each
run were computed anew. The four changes were not measured apart.

| | Before | After |
|---|---|---|
| Queries a second | 77.0, 81.3, 85.8 | 126.7, 129.5, 127.3 |
| Cores busy | 7.5, 7.4, 7.0 | 10.4, 10.2, 10.1 |
| A store's tiles, median in ms | 21, 22, 19 | 44, 38, 39 |
| Their p99 | 1,575, 2,538, 2,036 | 330, 197, 251 |
| The chain's p99, in s | 33, 39, 36 | 27, 21, 21 |

The cost is the doubled median, since the cores are now full. Two cores still idle, presumably as tiles of over 6 s of CPU are
rightly heavy, and rest. The cure for those is to read fewer rows.

## Once tiles read few rows

With derived files, the same loop on a crowded machine used under 3 cores. Scans of 100 to 800 ms of CPU took 5 to 20 s. One that
had waited a second for the store, or converted one cold row group, was long and therefore rested. So did compaction and the
builds of summaries.

| A scan rests once it is long and | Rests in a run of 80 to 100 s |
|---|--:|
| Has computed for 75 ms in one unit, or sent 4 MB | 12,276 |
| **225 ms in one unit, 0.5 s on each thread, or 32 MB; never upkeep** | 41 |

These are single runs, and [another change](skimmed-scans.md) lies between them. The price is that a runaway rests only after
225 ms, not 10 to 25. [One later run](retail-with-derived-files.md) beside runaways had twice the p99.

## A second reading

| Found | Shown by | Now |
|---|---|---|
| The third change above never took effect: a ticket did not pass the threads on | 90 runs of a shape of 3 ms got 48 places, as on c63fb75 | It does, and they grow with the rows |
| A saturated worker gave an old scan 25 ms a second, and at that pace it never became long | A unit test | Overtaken scans take turns on a quarter of the threads |
| 64 runs of a light shape with a terrible constant had all dashboards refused until they ended, also on c63fb75 | `test_overload.py` | After 5 s they count as runaways, and their shape is no longer light |
| Narrow runaways could have had more stuck turns than a worker replaces | Arithmetic | Among many stuck turns, a new scan gets one thread |
| Any cancel made a shape heavy, even in the queue, and two ended the trust in new shapes | A unit test expected it | Only after a run of 0.5 s |

The calm median of `bench.overload.runaways` was 41 and 47 ms on 13169cdc, against 22 and 23 on c63fb75. Its tiles each sum another constant,
and upkeep had chosen a summary with hundreds of those measures. The workers took 27 s of CPU against 19.

The idle third that remained after all this was [a convoy on one lock](the-queue-lock.md).

## Not built

- **No pacing while a core idles.** Pacing works by leaving cores free for the other processes of a host, so this would undo it.
- **Trusting every new shape.** Each runaway would then have all threads for a second, and runaways are always new.
