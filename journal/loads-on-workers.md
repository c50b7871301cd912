# Loads on the workers

## Problem

Every loaded byte passed through one coordinator: its link, its disk and 3/8 of its memory. That is about 3 million rows a
second however large the warehouse, and it slows the queries of that coordinator's other clients.

## `COPY` from the store

The coordinator lists the objects and cuts them into shares of neighbouring keys. A share is a scan of one unit, like a
rewrite, so the ledger, the hedging and the naming of files needed no change.

| Choice | Why |
|---|---|
| A scan for each share, two at a time on each worker | In one scan of all shares, every thread of a worker would take one and then wait for the loader's turn, so none could be stolen |
| A lane has a file ID that its worker owns | Hashing 32 shares over 16 workers gives the busiest about five. A field that names the worker would have touched the scheduler for one user |
| Shares shrink from 512 to 64 MB | So that lanes end together without many small files |
| Each share is sorted by itself | Folders are nearly always in the order of dates. Where they are not, row groups still prune, and compaction sorts files that overlap five deep. A shuffle would double the CPU for everyone |
| A `request_id` covers the listing | The content is not known until the work is done, and a repeat must not do it again |

One object is never divided, so one huge object loads at one worker's speed. On one machine under other load, 12 million rows
took one worker of four threads 4.3 s from Parquet and 6.0 s from CSV; two took 2.3 and 3.5 s, and the coordinator, with
seven threads, 2.7 and 5.9 s.

## Clustered `INSERT ... SELECT`

Here the input's order is unknown, and changing the order is often the point, so rows are shuffled by sampled ranges of the
key. No sort operator follows: the loader's own sort is quicker. 12 million rows, sorted by store, on a loaded machine:

| Design | Seconds | CPU: coordinator, workers | Files |
|---|--:|--:|--:|
| The coordinator sorts | 3.8, 4.1 | 11, 3.5 | 3 |
| Ranges, with the partitions that joins use; two workers of four threads | 6.9, 8.3 | 9, 26 | 35 |
| Ranges, as large as a thread can hold; four workers of two | 3.8, 3.2 | 0.3, 32 | 45 |

The second row was my wrong guess that partitions are large: they are cut to fit a core's cache, and most fell under the 2 MB
below which rows go to the coordinator. A key of four values gave four partitions, each held whole in memory, so a random
number now ends the key.

So the shuffle more than doubles the CPU, and leaves files of 6 MB that compaction writes again. It is used only from three
workers and about 10 million rows on. There are at most 256 ranges, each of which a worker holds in memory, so an insert of
hundreds of GB gets `53200` and has to be made in parts. That limit was not measured.

The results of shuffled joins and groupings are now written on the workers too: 12 million groups took 0.6 s instead of 1.2.

## On separate hosts

`bench.hosts.bulk_load`, 200 million rows of Parquet, on hosts of two cores: 4 workers took 51.9, 46.2 and 44.0 s, and 16 took
23.2, 22.7 and 31.2. That is 2.2, 2.0 and 1.4 times, where 3.2 was the aim. The coordinator did under 1% of the work. The
stand-in store's one link carried 9 GB each time, which probably bound it; a store on several hosts was not tried.
