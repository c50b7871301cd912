# Cold starts, and size 0

## The problem

From empty caches, the [retail portal](retail-workload.md) at 200 million lines needed 80 s: 94,000 reads of 78 KB, each when a query
missed it. A scan that waited held a thread for short scans, so warm ones waited too, and the queue was cut.

## What to remember

| Option | Judgement |
|---|---|
| The names of cache entries | They cannot be fetched or converted without the file's entry and the column's type |
| Coordinators keep tables, columns and ages | It outlives any rewrite, but must guess which derived files serve, and send every worker a list |
| **Each worker notes reads by file and column** | Chosen. Every worker reads all notes and takes what it owns, so their number may change |

Notes are written after 30 s, then at most every 4 minutes, and at a drain. Counts halve every 30 minutes, but only once as many
new reads have come, so a night forgets nothing. By estimate, 15,000 files take 5 MB, which 96 workers read in 9,200 requests.

A rewrite's outputs get the columns that are hot in their Parquet schema, and a first derived file all of its own. The writer waits
up to 2 s for that. **What is lost:** a file that was written after the last note, as while the warehouse was suspended, is fetched
only when a query misses it.

## The other changes

- Chunks within 64 KB of each other share a request of up to 4 MB. Warming 750 MB read 1,050 MB in 4,400 requests with gaps of
  192 KB, and 870 MB in 4,900 with 64.
- A turn that waits for the store, or for another's join, lends its core to a spare thread. Its statement gives up its place.
  At first each cold scan could take several spares, and 40 of them still blocked a warm one.
- For 30 s after a warehouse had no worker, a queue behind cold statements is not cut.

## The gain

`python -m bench retail --cold --rate 110` with the set-up and the writes: 30 million lines, with nodes and clients on three cores of a machine
whose load average was 30 to 70. A closed loop gave 237 to 276 a second. The notes came from runs with other seeds, and the traffic began about 4 s after
the worker. The changes were not measured apart.

| Build | Seed | Refused, of about 3,100 | p99 under 1 s from | Warming took |
|---|--:|--:|--:|--:|
| 13169cdc | 6 | 1,295 | not in 28 s | |
| With only these changes, and gaps joined only in warming | 6 | 0 | 12 s | 15.6 s |
| f3dfa603, which has the cache's extents too | 6 | 0 | 8 s | 12.5 s |
| 13169cdc | 7 | 795 | 20 s | |
| f3dfa603 | 7 | 0 | 4 s | 11.6 s |
| 13169cdc | 8 | 487 | 20 s | |
| f3dfa603 | 8 | **876** | not in 28 s | 29.6 s |

With seeds 7 and 8, 13169cdc also failed a quarter of its queries on a summary that the newer build had chosen, which lightened its load.
In the last run even the replicas took twice their usual CPU, so the machine was probably what was slow. It shows that warming
beside a full load ends in refusals.

## The roofline

Conversion is the limit, not the link: 770 MB took 11.4 s of user CPU and 6.0 of the system's. At that pace, 7.3 GB take 165 core
seconds, or 27 s on the six cores that half a load leaves of twelve. The hottest files come first, so tiles should recover sooner. That is unmeasured.

## Size 0

`SUSPEND_AFTER` is apart from `MIN_SIZE`, since dashboards need their old size back at once, not one worker that doubles. Suspending
and resuming are steps of the autoscaler, so they need no leader. Background scans count as use: otherwise they would wait a minute for
workers and fail. The price is that upkeep may resume a warehouse after a query that needed none. Two resumed queries on one host took 0.3 and 0.5 s.
