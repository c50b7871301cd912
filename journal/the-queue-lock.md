# The lock of a worker's queue

## The problem

With derived files, the retail portal kept 8.4 of 12 cores busy, in a closed loop and beside a full queue alike. Unless it says otherwise,
each figure here is one run of `bench retail` at 200 million lines, with the set-up and the writes, for 30 to 75 s after 40 to 90. Compilers
filled the machine's other cores, and the CPU time of a query drifted by a fifth between runs.

## Finding it

Two earlier readings of the code had blamed admission and resting, and so did we. Three measurements settled it.

| Measurement | Showed |
|---|---|
| `sys.queries`, by the workers' CPU | Nothing queued for admission. Tiles of 0.6 ms took 15, and turns lasted 3 to 8 times their CPU |
| `/proc/stat` | The clients used half a core of three |
| `perf record -C <cores> -e sched:sched_switch --switch-events --call-graph dwarf`, with the sleeps summed by stack | 5.3 scan threads waited for the queue's lock at any time, and 2.6 threads rested |

A thread took that lock for each unit, and a query has about 190, of some 40 µs each. Under it, threads copied each file's entry twice, walked
the lists of threads and scans, serialized batches, joined ended threads, and woke each other. A woken thread often takes its waker's core.
We infer that holders then lost theirs; that was not traced. A thread that waits for a lock lends its core to nobody.
Why 33e4b469 had kept 10 cores busy was not bisected.

## The change

- A step reserves as many units as took 1 ms before, up to 32. They join the batch only as they are taken, and the rest go back.
- Units are named under the lock, and made outside it. Waking and sending follow the unlock.
- Each thread has its own semaphore, and the last to sleep is woken first. Counts replace the walk over the threads.
- The lock spins for some microseconds before it sleeps.

These were not measured apart.

| Build | Loop | Queries/s | Cores busy | Worker, ms | Coordinator, ms | Tiles' worst p99, s | Refused |
|---|---|--:|--:|--:|--:|--:|--:|
| Before | Closed | 578, 624 | 8.4, 8.4 | 10.05, 9.40 | 4.03, 3.72 | 0.51 | 0 |
| Before | 900 a second | 579 | 8.6 | 9.87 | 4.62 | 3.86 | 37% |
| After | Closed | 894 | 11.1 | 8.24 | 3.85 | 0.17 | 0 |
| After | 850 a second | 861 | 10.1 | 8.05 | 3.44 | 0.33 | 0 |

"After" also keeps a whole scan's tallies for 10 s instead of one. The lock still holds up 0.7 threads. At most 0.9 cores are left to gain.

The first version put reserved units into the turn's list at once, and took back what was not scanned. The simulator of shuffles
failed on that, since it takes the list's last unit for the current one. The list now never has a unit that is yet to be scanned.

## Three rules that failed on separate hosts

| Seen at two billion lines | Cause | Now |
|---|---|---|
| Tiles of 2 ms waited 300 ms behind 85 scans | A scan was due once it had waited as long as it had run, and among many, all had | The least served goes first. The quarter for overtaken scans already prevents starving |
| A query of 1.2 s took 130 beside tiles | Light work always waits a little there, so heavy work stayed at a 32nd | Only an eighth of its CPU is paced, unless it has a unit of 225 ms or sends 32 MB. On a coordinator: unless it computes four times as long as its workers |
| Tiles waited minutes in the long lane | It had 4 widths at any size, in order of arrival | It grows to 12, and smaller statements overtake for up to 30 s |

Unit tests show the first and third. Their gains on hosts were not measured here.

`bench.overload.runaways --runs runaways --seconds 16` ran three times, with the builds side by side and changing cores:

| Beside runaways, ms | Median | p99 |
|---|---|---|
| Before | 58, 273, 22 | 590, 701, 117 |
| With the new lock | 26, 33, 47 | 166, 293, 507 |
| With these rules too | 32, 21, 28 | 516, 119, 253 |

## Writes under overload

A full queue refused half of the corrections. Writes now have four widths of their own and are never shed. In the run above that
refused 37% of the queries, all 67 writes committed.

## Tried and dropped

A further thread costs a scan a set-up and a merge, which seems a waste while the cores are full. So the least work for a further turn was multiplied by
1 + n/2, or by 1 + n²/4, beside n other turns. One closed loop changed the rule every second, and gave 1,034, 1,115 and 1,154 a second, each ±45.
But a rule that puts heavy work off leaves it to the next second's, and the worker's CPU did not fall against the coordinator's. That is no
evidence, and there was no time for whole runs.

## What is left

With [cheaper queries](retail-with-derived-files.md) too, closed loops gave 1,122 and 1,190 a second on 11 cores. Two open loops at 1,050 did not hold. Other work took
about one of their cores, and all that the clients left. They refused nothing once warm, but all 400 connections were busy, so queries waited 4 s at the clients.
Admission cannot see that queue. After a restart, such a rate is partly refused for 30 s, while the caches fill.
