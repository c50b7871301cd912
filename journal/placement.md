# Placement: rendezvous hashing of whole files, evened out by stealing

Stealing no longer evens out dashboards: see [copies-by-load.md](copies-by-load.md).

## The problem

A worker's cache is useful only if the same file keeps going to the same worker, through resizes that come every few
minutes and with coordinators that never agree on anything. Yet dashboards read the newest month, which at 100 MB a file
is three or four files, whatever the number of workers.

## Which hash

| Option | Moves on 64 to 96 workers | Balance | Verdict |
|---|---|---|---|
| Modulo | Two thirds of the files, by arithmetic | Even | Every resize is a cold start |
| Ring or buckets | A third | 2,048 buckets on 512 workers leave the busiest with 2.8 times the mean (feasibility trial) | Needs a table that grows with the warehouse |
| Rendezvous | A third, all to new workers (`rendezvous_test.cpp`) | On 16 workers and 10,000 files, the busiest has under 1.15 times the mean | Chosen |

Rendezvous hashing costs one 64-bit mix for each file and worker, so 100,000 files on 512 workers are 51 million mixes.
They took 57 ms on the coordinator's loop, and take 14 ms with AVX-512 (a microbenchmark on a busy host). What decided it is that it ranks all workers for a file. The runner-up gives three things
with no further state: where a dead worker's files go, which thief should steal a file, and who owned it before a resize.

Workers are hashed by name, not by process, so a replacement inherits the files and the cache folder.

## Whole files are too coarse, and stealing mends that

Measured on the dashboards benchmark (200 million rows in 42 files, 8 workers of 2 threads, 12 cores, closed loop of 24
clients, two 12 s runs each, commit `08518d5`; other work was running on the host's remaining cores):

| | Queries/s | p99 | Cores that the workers used | Peak memory | Store reads |
|---|--:|--:|--:|--:|--:|
| Owners only (`work_stealing = off`) | 38, 44 | 2.3 s, 1.9 s | 7.0, 7.5 | 3.1 GB | 0 |
| With stealing | 61, 58 | 1.1 s, 1.3 s | 10.8, 10.8 | 4.9, 5.3 GB | 0 |

Alone on an idle cluster, the eight shapes took 9-78 ms without stealing and 8-68 ms with it. That is less than hoped:
a thief waits until the victim has a 20 ms backlog, and then builds the query's joins again.

The option not built was hashing (file, range of row groups). It balances without any message, but every small query
then contacts every worker and builds its joins on each. In one process, the seven shapes without a distinct count cost
972 ms of CPU on one worker and 1,695 ms on twelve (`bench/micro/exec_fragments.cpp`, on a busy host). Stealing pays that only while
a worker is idle.

## A thief reads through the owner

The first design had a thief ask the owner's cache and, on a miss, the store. On paper that never settles: a file's last
row groups are the ones that get stolen, so the owner may never read them, and each new thief goes to the store again.
So the owner fetches what it lacks, and keeps it. Each chunk leaves the store once, and the warm runs above read nothing.
The price is the second and third copy of the hot months, seen in the memory column.
