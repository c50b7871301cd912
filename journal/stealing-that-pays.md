# Stealing only where it pays

## The problem

On finite links the defaults were 2 to 60 times slower than stealing off ([load-simulator.md](load-simulator.md)). A victim
gave half of its units away whenever it had been busy for 200 ms, whatever the thief had to fetch. The fetches made it
busier; after 400 ms the thief asked the store as well; and what it fetched pushed its own files out of memory.

## What decides

**CPU before the link.** The first idea was to compare the fetch's time with the victim's wait. That allows stealing at
10 Gbit/s, where real processes still lost half their throughput with the links 5% full: sending a megabyte costs each end
more CPU than scanning it. So a thief fetches only if the scan takes over 4 ms of CPU for each megabyte. It is the thread's
CPU time from its first unit on, since wall time also holds the joins, the disk and other processes, none of which a
thief relieves. The link's measured rate then bounds how many units go, and a victim's link is booked across all thieves.

**Only accepted batches give the pace.** Measuring each unit at the worker would allow a theft after 20 ms instead of up to
200. But "no theft before the first batch" is also the whole rule against runaways.

**The coordinator decides.** It used to ask every 15 ms, and mostly be refused. Now progress rides on batches and heartbeats.

**Hedges wait until waiting has cost as much as fetching.** A first version took a worker to be stuck if it had sent *this*
coordinator nothing for 400 ms, which an overloaded one does: 0.1 MB a query still moved. Now the worker says how long it
has finished nothing for anyone. A hedge that could not be hedged again sometimes landed on the slow host, so there are two.

**A peer that answers anything is waited for.** With 128 fetches in flight, 400 ms for each was the thief's own queue.

## Gains, by this change alone

| Queries a second | Before | After | Stealing off |
|---|--:|--:|--:|
| Simulated, 12 workers, 300 Mbit/s | 1.4 | 90.2 | 90.2 |
| Simulated, 12 workers, 10 Gbit/s | 10.1 | 90.2 | 90.2 |
| Simulated, 32 hosts, 300 Mbit/s | 0.1 | 95.1 | 95.7 |
| Simulated, 32 hosts, 10 Gbit/s | 26.4 | 94.8 | 95.7 |
| 32 real hosts, bound by the coordinators' links | 7.5 | 75 | 80 |

A simulated runaway reached 5 more workers in 40 s, and now one.

## What it costs

A lone query that is heavy on the CPU spreads later and less. Simulated, over two or three files on 32 idle hosts, it
took 0.82 s on 15 workers, and takes 0.89 s on 6; without stealing, 1.09 s. A scan of under 4 ms a megabyte, such as
TPC-H's first query, is no longer evened out at all unless it is short and repeated, and so earns copies.

With one of 16 real workers ten times slower, the scan of `bench.faults` takes 1.05 to 1.11 times as long, against 1.22
before. But a simulated scan that must move 0.8 MB a unit takes 2.0 times as long. The slow
host's own link and cores bound that: thieves fall idle only when their own work is done, and then fetch 85 units from it.
Reading those from the store, or from standbys, was not tried.
