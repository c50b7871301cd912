# Errors of one host, and a paused holder of a broadcast

## The problem

A worker with 1 MB of memory, with a file in place of its data folder, or with an expired token for the store failed
every query that it took part in. `58030` was taken to be the same everywhere, and a worker that ran out of memory stole
again until its third failure ended the scan. `tests/integration/failures/test_sick_workers.py` fails on 0.1.0 for the first two.

## Whose fault is it?

An error's code cannot say whether the host or the query is to blame. Only another worker can, by succeeding.

| Rule considered | Why not |
|---|---|
| Three failures in a row end the scan (0.1.0) | Three sick workers among 512 fail before any healthy one delivers |
| Try every worker | A one-file query that fits nowhere visits 512 workers, one after another |
| Give up on a unit that failed on N workers | With a tenth of the workers sick, some unit of 10,000 passes through N of them before the first reports arrive |
| **Give up once the workers that held units, and four more, have all failed with no progress in between** | Chosen. A wide scan that fails everywhere ends after one round, and a small one after five tries |

A worker gets a strike only when another then delivers, so a store outage or a hungry query blames nobody. One strike
does nothing: a healthy worker runs out of memory now and then, and moving its files to cold runners-up would turn one
retry into a storm of reads. The second in a row sets it aside for 1 s, doubling to 64 s. The first success clears it.

The limit: five sick workers that rank first for a one-file query still fail it, until other queries have set them aside.

When its time is up, one light scan tries it, not all that arrive until the first has failed.

## A worker that is only slow

We gave the benchmark a worker with 1 MB of cache and refused keys, and expected errors. It had none: its peers handed it the
Parquet files, which fitted, and it decoded them for every query at about six times the CPU. Dashboards went from 25 to 600 ms.
Stealing does not pay within a dashboard, and copies follow load, which was even because the cores were shared.

| Rule | Judgement |
|---|---|
| Set aside one that keeps fetching its own files from peers | Built first, on a wrong guess: this one fetched nothing |
| Four times the median for a unit, eight scans in a row | Never fired in 25 scans: on shared cores a healthy worker's time varies sevenfold |
| **Three times the median; a scan in which it keeps up undoes two lags; eight set it aside** | Chosen |

Three things look alike and are no sickness. A cold worker fetches new files, which clears its count. One costly file is
ruled out by asking for three. If the files are costly after all, their next owner computes as long, and both are excused
for ten minutes. A warehouse with two slow workers among few therefore keeps both.

## The paused holder

A stage that had delivered was assumed to have read its broadcasts. One that does not fit in memory is read again for
each batch, so the readers waited out their 10 s timeout, and held the threads for short scans meanwhile. Halting every
such stage would throw away the small broadcasts' common case. Instead the coordinator names the holder that it has given
up on, and only a reader that needs it fails. With three workers of 256 MB and a broadcast of 2.5 million rows, a query of
about 2 s took 13.7 to 14.4 s with a pause, and now 3.7 to 3.9 s (and 1.7 s when the pause came too late to matter).

It took five attempts to reproduce: the broadcast must be small enough for the planner and too large for the worker.

## Exceptions on an event loop

They were logged and dropped, and those of coroutines were not even logged. But a throw between the ledger's accepting a
batch and its delivery would lose rows in silence. Now they stop the process. A link's handler may still throw an `Error`
at a message that it cannot accept, which closes that link.

## The rules in full

Units that make no progress for 400 ms are also scanned elsewhere: by their runners-up if the worker or its disk is
silent, or else by an idle one, once waiting has cost as much as fetching will. A worker that twice fails for its own
memory, disk or store is set aside for a time that doubles. So is one that keeps lagging in light scans, unless many do.
One that is cut off from its peers gets no stages until a probe gets through.

A query fails once its own workers and four more have failed without progress, or with `57P03` once it has lost one six
times, presumably by crashing it. If only failing workers are there, it waits up to 60 s for another. Workers that
lately failed for their keys or disk do not count among the four. Once a worker has waited for the store in vain, all
try it for 4 s, and the query fails if none gets an answer.
