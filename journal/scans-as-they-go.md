# Scans are issued as they go

## The problem

A scan built a ledger entry for every row group and sent them all out, on the coordinator's one dispatch loop. At 8 million
files of 41 row groups, that stopped all other queries for 42 s. The coordinator peaked at 13.5 GB with a flag of 8, and
workers of 512 MB reached 4.5 GB.

## The options

| Option | Outcome |
|---|---|
| Cut a large scan into several that run in turn | Not built. Each ends by waiting for its slowest worker, and builds its joins again |
| Bound the open units of the whole scan | Not built. One stuck worker would come to hold them all, a million on 512 workers, and each theft sorts what it holds |
| Open the next file while its own owner has room | Not built. A lost worker comes back with room while others hold its units, so the total has no bound |
| **Open what the busiest worker has room for, times the workers** | Chosen. The total is bounded whatever is reissued, and the simulator checks that |

The list of files is numbered on the statement's thread, shared by a stage's scans, and freed on another thread. Accepted
units take one bit each.

## The result

One run each, on a busy machine, with catalog entries that have no objects, so the scan ends at its first read.

| | 0.2.0 | Now |
|---|--:|--:|
| 2 million files, a `MERGE`: the longest gap in another user's answers | 8.2, 9.0 s | under 0.05 s |
| 8 million files, a sum: the same, with a query every 20 ms | 42 s | 0.033 s |
| The coordinator's peak there, of which the catalog is about 2 GB | 13.5 GB | 3.6 GB |
| A worker's | 4.5 GB | 56 MB |

That sum still took 3.4 s to start, because planning lists every file. Partial aggregates are no longer kept for a scan of
over 100,000 files, since each needs a key.
