# Running shuffles

## The problem

Large joins and groupings ended on the coordinator: one grouping of the overload benchmark sent it 809 MB. Workers had to
exchange rows, survive each other's deaths while doing so, and stay within their memory.

## Stage at a time, kept, and pulled

| Option | For | Against |
|---|---|---|
| Push rows to running consumers | No wait between stages, nothing stored | A consumer has mixed in a batch before the ledger accepts it, so stealing and hedging would have to go. Any death restarts the query. All stages hold their tables at once. Partitions must be chosen before any size is known |
| Write outputs to the object store | Nothing is ever lost | 27 ms a read and 60 ms a write, for each pair of batch and partition |
| Keep outputs on their worker, and pull them (chosen) | A partition is one more unit for the same ledger. The planner and the partitions follow real sizes | A barrier after each stage, and a death loses outputs |

Only the last was built. Stealing, hedging and lanes then served shuffles without a change.

## The segment

The count of partitions is known only after the rows are written, so rows are sorted into 1,024 fine buckets. The first
sketch had a serialised chunk for each bucket, but a 4 MB segment then holds chunks of about 200 rows, and each later
reader pays for all columns. Instead a segment is sorted once and stored by column, with an index of where each bucket
starts. Any range of buckets of any columns is then a few `memcpy`s, by a holder that knows no types. The price is on
disk, where a partition reads a few KB from each stream of each segment. That was only measured on a memory-backed
folder.

Finding each column's range through the sorted order was 9% of the workers' time in four analysts' queries, since it
reads at random. It now reads in turn.

## What runs again

Rule: when output that was read is lost, everything downstream runs again.

**An option not taken.** A filter or a partial aggregate gives each partition the same rows however its input was
batched, so partitions that were already accepted could stay, and a kill would cost an eighth of a query on 8 workers.
It needs the planner to prove that for each stage, and the proof has traps. A floating-point sum that differs in its last
digit lands on the other side of a sort's boundary, and the row is then counted twice or never. So do `first`,
ties in a window, and the pieces of a skewed partition. A wrong proof is a wrong answer that shows only under faults.
We keep the plain rule, and pay with time: a death late in a query redoes every stage but the scans.

**Holding results back.** Under that rule a result that has begun to leave cannot be repaired. So it waits for its last
stage, on disk if need be. This gives up early first rows and the early end of a `LIMIT` above a shuffle.

**Starting the statement again.** The planner reads some shuffles itself, for a join's keys or a sort's sample, and
builds later plans from them. It is then downstream too. Planning again from nothing would repeat every scan, so the
second attempt gets back each finished shuffle whose plan, files and inputs are equal. At first none ever was,
though every answer was right: the second bind numbered its scans after the first one's. A test now counts the files.

## What the simulator showed

Each simulated attempt sends its rows to other buckets and carries the attempts that it depends on. A statement fails the
check if a row is missing or doubled, or if two attempts at one unit reach it. It found two bugs before any real query ran:

- **Restarting for ever** (seed 173). Redoing is lazy. After a restart the first gather did not need the damaged shuffle,
  so it depended on it once more, and the second gather forced another restart. A restart now discards at once.
- **Two workers that cannot reach each other** (seed 2415). A failed read blames both ends, and when all workers were
  blamed the query fell back to all of them. It now falls back to one, which needs no other.

Since then 300,000 seeds of `shuffle`, 50,000 of `shuffle-wide` and 200,000 of `shuffle-shrinks` have passed.

| Rule removed | First failing seed, at 370d4e1 |
|---|--:|
| Make lost output again | 40 |
| Discard the stages that read it | 16 |
| Discard the stages that read those | 173 |
| Start the statement again if it used such rows | 16 |
| Refuse stages of its earlier attempt | 541 |
| Discard at once when it starts again | 173 |
| Never send a running scan a list of outputs that lacks lost ones | 1257 |
| Avoid a worker after failed reads | 65 |
| Free the output of a rejected batch | 22 |
| Copy a leaving worker's outputs (`shuffle-shrinks`) | 26 |

Giving up on a silent holder after 1 s is not among them. Without it the readers' own timeout has the same effect, later.

## Memory

Four workers of 256 MB, a grouping and a self-join of 30 to 100 million rows; peak private memory of the largest worker.

| Step | MiB |
|---|--:|
| Every structure bounded, all objects from mimalloc | 915 |
| No huge pages | 696 |
| mimalloc returning memory at once; with no huge pages too | 388; 360 |
| Buffers over 8 KB and DuckDB's blocks from one glibc arena | 306 |
| 96 MB set aside for rows on their way | 302 |
| Prefetches bounded by the budget | 287 |
| A fused aggregate's size bounded by the budget | 175 |

Most of the excess was freed buffers that the allocator kept for each of up to 185 threads. We then guessed twice, at
rows in flight and at prefetches, and gained 19 MiB. A heap profile showed the real user in a minute: a partial aggregate
over unique keys took 95 MB a thread where it counted 32. With one arena, `malloc` is about 4% of a worker's time under
dashboards.

DuckDB on one thread first looks at an aggregate's memory after 175,000 groups, which with keys of 320 bytes was too
late for 128 MB. So a run takes no further row group once the worker's memory is a quarter full and has grown by 16 MB.

## Beside dashboards

`bench.analysts`, 8 workers on 12 cores, dashboards at 150 a second with reuse off, three analysts who never pause, 30 s.
Alone the dashboards had a p99 of 252 ms. Beside the analysts a tenth of them were refused, and the slowest analyst took
29 s, although only 7 of the cores were busy. Three causes were found, and changed together:

- One shape, a distinct count of pairs, still sent 350 MB or more to the coordinator. Alone it took 4 to 6 s, and 1 s once
  it was shuffled.
- Admission calls a scan of 100 million rows short on 16 threads, so the first stage of most heavy queries held the
  threads for short scans for a second. A stage that reads over 4 million rows is now long from its start, and the threads
  for long scans free what it leaves.
- Caches of 950 MB were too small for a year of columns, so dashboards waited for the store.

With all three changed, and other work on the scan kernels that came in between, both targets were met
([the figures of 0.1.0](figures-of-0.1.0.md#shuffles)). How much each gave was not measured. Threads for short scans still
waited for a core 2.5 times as long as they ran, since Linux ranks threads only within a worker. At 300 a second the
first build refused half of the dashboards; that rate was not tried again.
