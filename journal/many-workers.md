# Matching thieves on 512 workers

## The problem

The first scan of 10,000 tiny files on 512 workers took 18 s, where 8 workers scan 1,000 of them in 35 ms. A profile of
the coordinator put over 90% of its time in `Scheduler::MatchThieves`. For each backlog it sorted all idle workers, hashing
their names in the comparison, and asked of each whether it was already stealing, by a pass over all attempts. That is
cubic in the workers, and it ran on every message that a worker had fallen idle, on the one thread that also reads results.

## The change (ab18f54)

Each scan now says once which idle workers it can use, and a backlog takes the best of them by rendezvous hashing, so the
thief is the same as before. A message starts a new match only 10 µs a worker after the last one; otherwise the 5 ms tick
does. With 8 workers that is 80 µs, and with 512 the tick. The scan then took 0.2 to 0.3 s, and one of 100,000 files 0.4 to
1.2 s (`python -m bench.scale workers`, on a shared host).

A queue of thieves for each scan, kept up to date message by message, would avoid the passes altogether. It was not built:
after this change the profile has no peak outside the kernel's socket code.

## The slow closed loop on 96 workers

One closed loop on 96 workers once had a p99 of 8 s beside idle cores ([handover.md](handover.md)). Many scans and many idle
workers are this code's worst case, and a saturated loop leaves the workers without work. With 96 workers, 24 clients and
queries on 10 to 300 tiny files, for 10 s on shared cores, the same picture appears and then goes:

| Build | Queries a second | p99 | Cores: workers, coordinator |
|---|--:|--:|--:|
| Before the change | 13 | 4.4 s | 1.0, 1.3 |
| After it, with other changes of the same hour | 178 | 0.25 s | 8.5, 0.7 |

## The same loop under overload

At 2,000 queries a second on starved cores, the workers stood idle and 90% of queries were refused. The loop took the
admission lock for every batch, and once for each of 2,000 statements in every sweep, behind as many threads. Without those
two, 750 queries a second were answered instead of 260, in one run each. That is better and not cured: every statement that
is refused is still planned first, on a thread of its own.

## A test that proved nothing

The benchmark first killed a tenth of the workers "midway" through a plain scan. The answers were right, but no file was
issued again: the victims had finished their share by then. It now slows each row down, and prints what was issued again.
