# Admission and fairness

## The problem

Up to 512 statements ran at once on each coordinator, and the workers shared their time among all of them. At five times
capacity nothing finished for a long while: median 24 s, 20 GB of memory, and replies still coming 24 s after the surge.

All figures here are from `python -m bench.overload` ([the figures of 0.1.0](figures-of-0.1.0.md#overload-and-autoscaling) have the method), one run
each, every answer checked. The machine had a load average of 25 to 160 from other work, some of it on the same cores,
and the closed loop varied from 46 to 90 queries a second. Differences under a fifth mean nothing.

## The queue

Commit 7a8857f has all the rules, chosen by an environment variable. Surges of 12 to 15 s at five times capacity.

| Rule | Completed, of the closed loop | Answered, median in the second half | Refused after, median | Last reply after the end | Peak memory |
|---|---|---|---|---|---|
| No limit but the 512 | 70% | 16 s | 22 ms | 24 s | 19.8 GB |
| First come, refused after 3 s | 90% | 3.3 s | 3.0 s | 3.4 s | 9.5 GB |
| Last come, refused after 3 s | 88% | 0.55 s | 3.0 s | 3.1 s | 9.5 GB |
| Small first, cut to 0.5 s once it stands, three runs | 95%, 90%, 89% | 0.64-0.83 s | 15-24 ms | 0.8-1.0 s | 9.9-12.2 GB |
| The same, refusing repeats unplanned (shipped), two runs | 104%, 92% | 0.66 s, 0.63 s | 12 ms, 7 ms | 0.8 s | 10.6 GB, 10.8 GB |
| Small first, with 64 widths instead of 16 | 90% | 1.2 s | 16 ms | 2.4 s | 11.1 GB |

Any limit restores the throughput; the rules differ in who waits. Last come answers soonest, but every refusal takes the
whole timeout and holds a connection meanwhile, and it refused two queries of a mere closed loop. A short fixed queue
would refuse the bursts that dashboards make. So the queue takes anything for 3 s and is then cut to the rate at which it
drains. The price is the start of a surge: the 1% of refusals that are slowest come after 2.4 s.

With no limit, one of the eight shapes completed once while another completed 130 times. The shipped rule refuses the
newest whatever their size, which keeps the mix (106 to 125). Refusing the costliest would raise the count of completed
queries by leaving every dashboard with the same tiles missing. That rule and a limit of 4 widths are in the same
commit, but were not measured.

## A fixed or an adaptive limit

- **A fixed number for each coordinator** is wrong for a warehouse of 8 and of 512, and for 1 and 16 coordinators.
- **A limit that follows latency** must tell queueing from costlier queries, and tiles of one dashboard differ a
  hundredfold in the rows that they read. Not built.
- **Widths, split by reported demand** (chosen). Running work has a fixed limit in a unit that follows the warehouse.
  Only the queue's length adapts, to the measured rate.

The place belongs to the statement, not the scan: a join's second scan would otherwise wait for a place that its first
holds. It is taken after planning, when the pruned size is known, so a refusal cost a plan. That seemed
to be the missing tenth of the throughput, so a query that was refused once is now refused on its text while the queue is
full. The two runs since are better, but within the noise. The runs beside analysts came before this change.

## Heavy queries beside dashboards

Dashboards at half of capacity, beside three analysts who never pause.

| On the workers | Dashboards' median | Refused | Completed in a surge |
|---|---|---|---|
| One set of threads, turns by age (7a8857f), three runs | 1,494, 914, 1,071 ms | 17%, 3%, 8% | 42% |
| Own threads for long scans, niceness 5 (a024775), two runs | 1,002, 1,092 ms | 12%, 9% | 54% |
| Niceness 10 (shipped), two runs | 655, 535 ms | 2%, 3% | 73%, 54% |

The first guess was that long scans held threads while they waited for the store. That was true of the first run, whose
caches were too small, but own threads alone changed little: the cores were full. Linux groups each session's threads
before it looks at niceness, and each node has its own session. On a shared host, niceness therefore acts only inside a
worker, and one with nothing but long work takes its full part of the cores from the others. Putting all workers in one
session was tried: they then counted as one against the machine's other work, and the closed loop fell to 18 a second.
It would also send a paused worker a hang-up when its supervisor dies. That one-line change was not kept.

In a quieter moment, 7 s at 28 dashboard queries a second gave a p99 of 304 ms alone, and 717, 772 and 915 ms beside two
analysts running the long scan, the large grouping and the distinct count. The grouping sends 809 MB to the coordinator,
since groupings are merged there.

The target of 1 s beside three analysts is not met. The next thing to try is to pause long scans on all of a host's
workers while any has short work.

## Slow clients

When unread results fill their memory, refusing new queries would let a stalled client hold back everyone. Ending the
largest unread result hurts only its owner. Buffers shrink first, but each worker may always send a batch, so the bytes
that arrived are counted, not those that were allowed.

## Process IDs

Random IDs collide: about one cluster in 270 with 4,000 connections has a pair. A prefix from the coordinator's lease
would make logging in wait for the metadata service. So a coordinator draws a 15-bit prefix and announces it, and the
younger of two with the same draws again. A connection made in the moment before that can still share an ID.

## After queries became four times cheaper

The fused kernels took the closed loop from 73-90 queries a second to 268-323. The figures until then, at load averages
of 40 to 100:

| | Surge, two runs | Surge beside 3 analysts |
|---|---|---|
| Completed, of capacity | 104%; 92% | 54% |
| p99 before, in the next 5 s, and after | 374, 776, 613 ms; 409, 440, 618 ms | 696, 1,126, 1,313 ms |
| Peak memory | 10.6 GB; 10.8 GB | 15.0 GB |

At normal load, dashboards had a p99 of 1.4 s beside one analyst, and 20 of 616 were refused beside three. Both now stay
under 1 s, with no change to admission, so pausing long scans across a host was not built. The surge beside analysts was
not run again.

The limits in widths and the queue's length follow the measured rate, and held. One constant did not: 8 million rows a
thread made a tile of 49 million rows long on a warehouse of two threads, where the long queue has no time limit. Raising
it would make the analysts' 200 million rows short on 16 threads, so it got a floor of 64 million instead. That was
reasoned, and not compared in a run.

[The internals](../docs/inside/scheduling.md#admission) have the rules in full, and [a later entry](overload.md) adds the queue for threads.
