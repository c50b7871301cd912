# A simulator with finite cores, links, disks and caches

## The problem

On 32 separate hosts the defaults served 10 to 16 dashboard queries a second, and 93 to 134 with stealing off. Nothing
here had shown it: the benchmark's links are free, and the fault simulator has six workers and no notion of bytes.

## What it is

`simulate_load` runs the shipped `Scheduler` and `ScanQueue`. Around them it models cores, links that connections share,
a disk, two cache tiers, conversion, and reads from peers and the store (`tests/sim/load`). A query's cost is scaled to
the 0.29 s that it took on real hosts. Nothing else was fitted. It leaves out admission, the coordinator's planning and
merging, and handover, so its results are upper bounds and a way to compare policies.

## It reproduces the collapse

Queries a second in a closed loop, at the commit "Simulate scheduling under load, on finite cores, links, disks and caches":

| Setting | Stealing, simulated | Real | Off, simulated | Real |
|---|--:|--:|--:|--:|
| 12 one-core workers, 300 million rows, 300 Mbit/s | 1.4 | 1.8, 2.2 | 90 | 80, 85 |
| The same at 10 Gbit/s | 10 | 11, 16 | 90 | 55, 53 |
| 32 two-core hosts, a billion rows, 460 Mbit/s | 0.3 | 10 to 16 | 96 | 93 to 134 |

The last is too pessimistic, perhaps since the simulated store's link is only four times a worker's; at 1 and 10 Gbit/s it
gives 2.9 and 26. At 10 Gbit/s no link is full: the cores are busy copying, and memory holds five times the hot set.

## The roofline, for 32 two-core hosts

| Resource | A query needs | Bound, queries a second |
|---|---|--:|
| Cores, scanning only | 0.27 s | 237 |
| Cores, with set-up and messages at 20 workers | 0.31 s | 204 |
| The busiest owner's cores, with plain rendezvous hashing | 2.1 times the mean | 96 |
| A link of 300 Mbit/s, if columns move | A row group's columns take 27 ms to send and 0.2 ms to scan | Under 1% of the scanning may move |
| Disks of 500 MB/s, if nothing is in memory | 1.4 GB of forms | 11 |

So moving columns can never even out dashboards, on any link: copying costs several times the CPU of scanning. Placement
can gain at most 2.1 times, and 300 queries a second also need queries that cost 0.2 s or less.
