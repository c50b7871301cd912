# Dashboards beside a stream of runaways

## The problem

Two runaways or stalled readers a second took dashboards at 60% of capacity from a median of 14 ms to 620-710 ms, and 22-31%
were refused. After the memory bound and a lower priority, one run gave 35 to 118 ms, and a p99 of 163 to 431 ms. All
figures here are from `bench.runaways`, with all nodes on four cores of a machine whose load average was 30 to 130. Its
speed drifts by a fifth within a minute, so no gain below was measured by itself unless it says so.

## Causes

| Cause | How we knew | Now |
|---|---|---|
| Niceness does not reach across sessions, nor containers | Beside nine spinners at niceness 19, 5 ms of work took 5.0 ms in their session and 9.0 ms in another. `SCHED_IDLE` and long time slices changed nothing | Heavy work rests |
| A runaway held every short thread for 75 to 125 ms | Dashboards that came in its first 100 ms took 42-52 ms, and later ones 15-20. It was still so with a limit of 25 ms | A trial of 10 ms on half of the threads: 20-31 ms |
| A runaway's other turns wait for its join, use no CPU, and were never replaced | Reading the code | They leave with it. So does one that waits for memory |
| A worker of two threads replaced at most 16, which eight runaways fill | Reading the code | 64 for each short thread |
| A runaway's memory was freed on a short thread | Reading the code | Above 16 MB, on a long one |
| A request for gigabytes made caches yield before it was refused | Reading the code | It is refused first |
| 48 runaways hold every place of admission | `test_overload.py` | They take none from light shapes |
| A scan that ran out of memory was tried again at once, three times | With threads for all of them, 48 queries of 330 MB stopped each other within 3 s | It waits for room |
| [A slow worker](sick-workers.md#a-worker-that-is-only-slow) | Median 600-660 ms, 14-26% failed | Set aside |

## Options for the cores

| Option | Judgement |
|---|---|
| Lower the coordinator's threads too | It cannot be undone without privileges, and does not reach other nodes of the host |
| One session for all nodes | A node that is started later cannot join it, and containers on one host have the same trouble |
| Heavy threads back off when they lose their core | On a host of their own they lose it all the time, to no one's harm: on paper they got 12% where 70% was free |
| A share that follows the light load alone | The same waste, on every host |
| **A share that falls when light work has waited for a core** | Chosen. Linux says how long a thread has waited (`schedstat`). Where priorities work, nobody waits and there is no limit |

Heavy threads rest at the [points where they look for a cancel](bounded-statements.md#time), and between units, in the order
in which they used the CPU. They never rest while they fill a shared cache. Without `schedstat` there is no pacing.

What it costs: on a crowded host heavy statements get a thirty-second of the cores, and run into their timeouts. A closed
loop of light and heavy queries could idle cores, since the light ones that remain still complain. So the floor rises as
the light load falls below 40%, stages never complain, and 50 ms without light work lift the limit. The loss in such a
loop was not measured. Clearing a large fresh buffer has no resting point: lists of 164 MB still double the dashboards'
latency for 200 ms.

That floor now holds [only for runaways](the-queue-lock.md#three-rules-that-failed-on-separate-hosts).

## What is light

A unit's CPU time cannot tell a runaway from a dashboard on a cold worker, which converts files and builds joined tables
while others wait for them. The old rule put such a builder at niceness 10 to 19, and 1 s of waiting for the store made a
scan long. Waiting alone never tripped the rule for one unit, as we had guessed. The shape's last run can tell them apart.

It is judged by CPU time, not elapsed time, or a tile that was paced once would stay heavy for ever. Nothing remembers
runaways: people forget a different condition each time, so the benchmark gives each a new shape. A light shape with a
terrible constant gets 1 s at full priority, once.

## A wrong trail

Two runs had a p99 of seconds, and we blamed the rule for slow workers. Then a calm run had one too. The senders had needed
more than their 3 s to connect, and sent all that was due at once. The benchmark now says how late it sent.

## Together

With the same benchmark, the build before all this refused half of the dashboards. Earlier runs of the finished mechanisms,
with the senders' short lead, gave ratios of 0.9 to 3.3 and once 8.5, which is not explained. Floods whose capacity was
measured only beforehand gave 80 to 117% at twenty times, so it is now measured afterwards too.
