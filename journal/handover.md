# Keeping caches warm through a resize

**Problem.** Warehouses resize every few minutes. Growing by half gives a third of the files a new owner, and if each is
read from the store again, caches never settle. The aims, for 64 to 96 workers and back at 70% of capacity: no failed
query, store reads under 2% of the cached bytes, and p99 within 1.25 times the steady p99.

Every number here was measured with `bench/elasticity`; [the figures of 0.1.0](figures-of-0.1.0.md#resizes) have the method and the
last runs. The machine's other 20 cores were overloaded throughout, and the same two seconds of steady traffic took
from 1.3 to 2.2 s at worst in different runs. So trust the bytes, and take p99 as good to about a third.

## Three placements through the same run

Seed 1, 15 queries a second, one run each. No query failed in any.

| | Modulo hashing (d6b5f44) | Rendezvous, lazy (6a4f457) | Rendezvous with handover |
|---|---|---|---|
| Store reads: steady at 64 | 74 MB | 75 MB | 0 |
| Growing | 1,734 MB | 302 MB | 2.8 MB |
| Steady at 96 | 92 MB | 35 MB | 0 |
| Shrinking | 582 MB | 27 MB | 0 |
| The last three, of the cached bytes | 263% | 47% | 0.4% |
| p99: steady at 64 | 2.44 s | 2.20 s | 1.95 s |
| Growing | 3.32 s | 3.20 s | 3.17 s |
| Steady at 96 | 5.80 s | 4.73 s | 3.12 s |
| Shrinking | 2.35 s | 2.57 s | 1.87 s |

**Chosen:** handover, for the store reads. **p99 does not tell the three apart.** I expected the losers to show a spike,
but with 128 to 192 threads on 12 cores a query waits about a second for CPU, and prefetching hides a 27 ms store behind
that. Handover's gain in latency should show with fast queries on cores of their own, which was not measured.

Lazy shrinking is cheap here only because the old owners still had the files from a minute before. The losers also read
the store while steady. The likely cause, not confirmed, is that units repeated for a slow worker go to its runner-up,
which with handover asks the owner's cache first.

## The p99 aim is missed while growing

| Run | Growing, against steady at 64 | At 96 | Shrinking, against steady at 64 |
|---|---|---|---|
| 10 s phases, thieves keeping copies on disk, at a load average of 103 | 3.36 | 2.45 | 1.39 |
| The same again | 1.98 | 0.60 | 1.11 |
| 12 s phases, the same design | 1.79 | 0.92 | 1.19 |
| 20 s phases, as shipped, seed 1 | 1.63 | 1.02 | 0.96 |
| Seed 2 | 1.41 | 1.10 | 0.83 |
| Seed 3, at 17 queries a second | 1.30 | 1.27 | 1.13 |

My first guess was that starting 32 processes caused the growing phase's p99. But the slowest queries come 4 to 16 s after
the resize, at the same bursts as in the steady phase at 96. Capacity was 25.4 queries a second with 64 workers and 21.2
with 96: a 90-day query touches nearly every worker, and each builds its 100,000-row join again. Sharing join tables
between queries should close that gap; moving caches cannot. Seed 3 is the exception: both sizes were equally fast, and
the two seconds after the resize did stand out (1.7 s at worst, against 1.0 to 1.2 s). Starting the new workers one by one
was not tried.

Before that run, the closed loop on 96 workers had a p99 of 8 s and a worst case of 14 s, with a median of 0.6 s and a
quarter of the cores unused. The likely cause was the matching of thieves: see [many-workers.md](many-workers.md).

## Hot files needed nothing new, but stealing needed a bound

I had planned to place a busy file on its next-ranked owners. Measured first, stealing with reads through the owner
already gave 93 to 105% of the even throughput with 90% of queries on one file (four runs), against an aim of 70%;
without stealing it is 37 to 42%. So that was not built.

The measurement showed another problem. Every thief kept what it stole, and under load everyone steals everything in time:

| 64 workers, closed loop | Cached on disk | Queries a second |
|---|---|---|
| Stealing off | 567 MB | 30.7, and later 27.9 |
| Stealing on, after 7 s | 3,161 MB | 21.4 |
| After 14 s | 4,181 MB | 22.4 |

Now only a file's runner-up keeps stolen chunks on disk, where they also serve a failover, and other thieves keep them in
memory. The resize run's caches went from 4,718 to 756 MB. Beside full scans, the hot set went from filling all 430 MB to
377 MB, and the hit rate from 96.9 to 97.2%. The lost quarter of throughput was not addressed: a thief that shares
saturated cores with its victim only adds work, and workers cannot see that yet.

## Smaller choices, reasoned and not measured

- **Workers run the handover, from the roster.** A coordinator could direct it, but there are several and none is in charge.
- **A newcomer pulls, and a leaver pushes.** Each is the one that must know when it is done.
- **A newcomer pulls only hot entries.** Otherwise a large, mostly cold cache would always hold it back for the full 30 s,
  just when it is needed. The old owner stays and serves misses. A leaver's cache is deleted, so it offers everything.
- **The old owner is remembered, not computed.** After growing by half, a file's runner-up is another newcomer one time
  in three.
- **A parsed footer counts as a use of its cache entry.** Workers parse a footer once, so it looked cold and was left
  behind; a test that expects no peer reads after a resize found 9 KB of them.

## Found on the way

- Warm writes made a fault test fail, and it was right: a batch's size left out its last chunk, which with wide rows is
  hundreds of MB, so a scan ran far past its window. Slow, cold reads had been ending batches early.
- The same warmth would let a cached copy hide a file that was collected too soon, so that test now empties the caches.
- With 54 MB of cache a worker, two full scans of 4.3 GB read 14 GB from the store. Probably the 32 row groups that a
  scan prefetches do not fit, and are evicted unread. Caches of the default size are far larger than that.

## Again, with fused kernels

Capacity rose from 21 to 125 queries a second on 96 workers, and the resize now showed plainly. All rows are seed 1 at 87
queries a second, with phases of 12 s, at load averages of 40 to 115. One run each; a p99 is the 11th slowest of 1,048
queries, so one burst decides it.

| p99 in ms | Steady at 64 | Growing | At 96 | Shrinking | Memory at 96 |
|---|--:|--:|--:|--:|--:|
| As it was | 413 | 1,276 | 755 | 923 | 19.1 GB |
| Starts 250 ms apart, and the first rule against needless stealing | 475 | 608 | 803 | 755 | 15.7 GB |
| The second rule | 535 | 560 | 543 | 1,043 | 9.5 GB |
| The same without any stealing | 336 | 425 | 436 | Cut short | 7.3 GB |
| Stops 250 ms apart too (shipped) | 286 | 459 | 549 | 719 | 6.7 GB |

So the guess that I had dismissed was right after all, once queries were fast enough to show it. A worker's start takes
70 ms of CPU, and up to 0.3 s more to warm; 32 of them at once put a second of work in front of the queries. Niceness
would not help, since each worker is its own session ([admission.md](admission.md)). Pacing costs 8 s a resize instead
of 2, so it is only for workers beyond the host's cores, which add no capacity. Building the joined tables before a
worker is ready was not tried: after pacing, no second of the growth stands out against the steady phase at 96.

Seed 2 of the last row gave 211, 545, 1,453 and 1,103 ms, with clients so short of CPU that they sent up to 1 s late.
Both seeds were run again on the final code, with a faster handover and a quieter machine; those are in the docs.

Pacing broke one thing, which a test on two cores found: a later newcomer took an earlier one for a file's old owner, and
read the cold chunks from the store. A miss now follows the owners back by age. The figures here are from before that.

What is left is that 96 workers are slower than 64 on the same cores, by 1.0 to 1.9 times in these p99s. A profile is flat:
allocation, sockets and the kernels.

### The three placements

All with pacing, one after the other. The losers are the two commits above, applied to this code.

| | Modulo | Rendezvous, lazy | With handover |
|---|---|---|---|
| Store reads: growing, at 96, shrinking | 6,356, 47, 4,148 MB | 212, 7, 57 MB | 0 |
| Of the cached bytes | 1,574% | 43% | 0 |
| Refused | 784 of 4,192 | 0 | 0 |
| p99: steady at 64, growing | 272 ms, refused | 281, 589 ms | 286, 459 ms |
| At 96, shrinking | 434 ms, refused | 467, 481 ms | 549, 719 ms |

Pacing is hard on modulo hashing, which deals all files anew at each of 32 steps. Lazy hashing is worse while growing
and was better while shrinking, where it moves nothing and the old owners still had most files.

### Needless stealing

Beside full scans, 12% of the dashboards' bytes came from peers (85.6% own, 12.7% peers and 1.7% store in the first
measurement). A kernel scans a column about as fast as a worker can send it, so such a theft relieves nobody.

| A worker gives units away if they would wait 20 ms, and | Own cache | Peers | Store | One hot file, of even traffic |
|---|--:|--:|--:|---|
| Nothing more | 87.3% | 12.3% | 0.4% | 105%, 99%, at 700 queries a second |
| Its time without a pause, plus that wait, is 200 ms | 90.1% | 9.3% | 0.6% | 107%, 109% |
| The same, with a wait from the pace of at least four units (shipped) | 98.5% | 0.9% | 0.6% | 105%, 91% |

The first rule failed because the wait of a scan that had not begun was its time in the queue times its units: 15 ms
passed for 240. A pause that thieves cause does not count as one, or a hot file would fall back on its owner every time.
Stages of a shuffle are exempt, since their rows travel anyway. The price is that a skewed query of under 200 ms is not
balanced; that was not measured.

The changed timing exposed two weak simulator tests. One sabotaged run restarted for ever and took 20 GB instead of
failing. Another sabotage had been caught by one seed in over 50,000, and has its own scenario now, which needs about
3,500. That scenario first crashed a worker so often that a query gave up, as it may after six losses; it now stops at four.

## The figures of 0.1.0, on one machine

```sh
make build && .deps/env/bin/python -m bench.elasticity --dir /tmp/elasticity
```

All of Varve ran on 12 cores of a 32-core AMD EPYC virtual machine that was busy with other work (load average 40 to 115),
over a store with 27 ms of latency and 0.5% errors.
The table has 200 million rows in 4.3 GB. Reuse was off, and every answer was checked against
DuckDB. No query failed.

### Owners

Of 12,000 files, by `sys.files.owner`. Going back to 64 restored every owner.

| Resize | Files that moved | To an old worker |
|---|---|---|
| 64 to 96 | 32.9% | 0 |
| 64 to 65 | 1.65% | 0 |

### A resize under load

`--runs resize --seconds 12 --rate 87.4`. That is 70% of the 125 queries a second that 96 workers do on these cores; 64
do 142. The dashboards read a third of the table's 813 files. Four phases of 12 s get the same arrivals, 1,048 each. A
resize starts 2 s into its phase, and took 8.2 to 8.9 s. No run read anything from the store, with about 650 MB cached.

| `--seed` | p99, steady at 64 | Growing | Steady at 96 | Shrinking | Growing, shrinking: of steady at 64 | Of steady at 96 |
|---|---|---|---|---|---|---|
| 1 | 301 ms | 346 ms | 606 ms | 587 ms | 1.15, 1.95 | 0.57, 0.97 |
| 2 | 322 ms | 455 ms | 437 ms | 395 ms | 1.41, 1.23 | 1.04, 0.90 |
| 3 | 339 ms | 402 ms | 438 ms | 316 ms | 1.19, 0.93 | 0.92, 0.72 |

A resize is about as fast as staying at 96, but p99 is not reliably within 1.25 times that at 64: on the same cores
more workers are slower, since each that a query touches has a fixed cost. Two earlier runs on a busier machine were
worse, and are in [the journal](handover.md).

### One hot file

Eight workers, one file a day, and 24 clients that ask the dashboards' shapes over one day, without a pause. Runs of 3 s
(`--seconds 6`). The coordinators use more CPU than the workers here.

| Run | Queries a second, over 64 files evenly | With 90% on one file | Ratio |
|---|---|---|---|
| 1 | 1,267 | 1,335 | 105% |
| 2 | 1,235 | 1,127 | 91% |
| 3 | 1,532 | 1,217 | 79% |
| 4 | 1,178 | 1,423 | 121% |
| Two with `--set 'work_stealing = off'` | 1,706, 1,396 | 1,204, 1,305 | 71%, 93% |

One worker can nearly serve this load alone, so the run shows little of what stealing adds.

### Beside full scans

Eight workers have 426 MB of cache in all, a tenth of the table. Dashboards over the last 37 days arrive at 29 queries a
second for 14 s (`--seconds 7`) while two analysts scan every column of the table. A stolen unit reads its owner's cache.

| `--seed` | The dashboards fill | Their bytes from the worker's own cache | From a peer's | From the store | p99 |
|---|---|---|---|---|---|
| 1 | 293 MB | 98.5% | 0.9% | 0.6% | 256 ms |
| 2 | 297 MB | 99.0% | 0.7% | 0.4% | 222 ms |

## The spare rate, and standbys

On separate hosts a resize had a p99 of 2 to 9 s. Handover sent one megabyte at a time, which leaves a long link idle, and
gave up after 30 s, when the new worker took all of its files whether it had them or not.

A fixed rate cannot be right for both 300 Mbit/s and 10 Gbit/s. Now a transfer keeps as much on its way as comes back within
40 ms, so several transfers on one link share that queue. A joining worker pulls whole files, hottest first, and announces
each as a [copy](copies-by-load.md), which needed no new mechanism; it is ready only when it has all.

In one run on a heavily loaded machine, eight workers on links of 300 Mbit/s then shrank to five in 6 s and grew back in
13 s, under 50 dashboard queries a second. Nothing was wrong, refused or read from the store, and the p99 of each 10 s was
308 to 911 ms:

```sh
python -m bench.hosts shaped --links 300 --warm-up 25 --variants defaults --cache-size 900MB --open 50:60 --resize 10:5 35:8
```

A copy in use cures the loss of a host only for the few files that have one. The others need a standby. Three were considered:

| Option | Why |
|---|---|
| Two copies in use of every hot file | Doubles the memory for the hot set |
| Each worker asks all others what it is the runner-up for | A pass over every cache's index for each pair of workers |
| **Each owner offers its hot entries to their runners-up, for the disk only** | Chosen: it is leaving, without the leaving. One pass for each worker, no memory, and no coordinator needs to know, since a lost worker's files go to their runners-up anyway. A shrink finds most entries in place |

## Its bounds

A worker moves at most 128 MB/s for each thread, lists its hottest 200,000 entries, and in a resize accepts hot entries
up to its free room or else half its cache.
