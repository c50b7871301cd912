# Two billion retail lines on defaults

## The question

[The last run on separate hosts](two-billion-lines-again.md) had set-up SQL, and held no rate beside writes. Summaries now follow writes, and a tile keeps
to few workers. Do 32 cores hold 500 queries a second over two billion lines, on defaults, beside writes and with 4,000 connections, for ten
minutes through a resize by half and a destroyed host? How long does it take from the load to full speed, and what would stop 20 billion?

One machine cannot say. The tables and their derived files take over 110 GB, and its disk has under 40 free. It also hides what links and lost hosts cost.

The smallest cluster that can is an eighth of the one for 20 billion lines. Its 32 cores are those of eight workers with 3 each, and of two
coordinators with 4. Five more hosts serve the resize and the loss, and three more shorten the load and the check. Ten hosts of one core hold the store,
three the replicas, and one of 4 cores the clients. That is 73 cores, or about 160 core-hours for an afternoon's runs.

A second question came up during those runs. Twenty billion lines must be loaded and settled by 96 workers, with 208 million lines for each, and with weeks that are
ten times as large. Does the time to full speed stay in proportion, and do the builds fit their memory? A quarter of that cluster is the least that has those lines for
each worker and clearly larger weeks: five billion lines on 24 workers, with 20 hosts for the store. That is 107 cores, or about 70 core-hours.

Each figure below is from one run. The hosts are virtual machines whose processors differ, and whose slow network runs on their own cores. **That took a quarter
to a third of a busy worker's host,** so a worker of 3 cores had about 2 for itself. Each had 8 GB of memory, and 17 to 19 GB of cache. The store was stand-ins with 27 ms
and 0.5% errors, joined by `bench.hosts.store_router`, since [MinIO was too slow on such hosts](two-billion-lines.md#the-first-attempt).

## The harness

`python -m bench apart` differs from the benchmark of record in three ways. The workers make the rows. At most five queries a second are ad hoc. And audits read the
version at which their run began, since keeping the table as it was loaded would nearly double the store.

The earlier checker made, for each answer, the baskets that it could touch. It could afford one of the chain's tiles.

| Option | Verdict |
|---|---|
| Make each answer's lines, on many hosts | 260 ns a line for one column, so over an hour of a core for a chain's year at 20 billion, and for each answer |
| Sums by day, written by hand for each shape | Not built. It is a second copy of 27 shapes in four styles |
| Each host makes a share of the baskets once, and runs a partial query that is derived from DuckDB's syntax tree | Chosen. One rule splits all shapes but a median |

Shares never change, since the baskets that a correction has touched belong to the checking host, with all written rows. So a share's host needs only the queries
and the changes of dimensions. A share first cost 4.4 µs a line. Half of that went when the six columns that only look-ups read were left out, and look-ups made their own lines.
A partial result of over `--most-rows` is not checked, which spares mostly the chain's distinct customers.

**The load had a serial limit that two billion lines hid.** Inserts commit in turn, so that a stopped load can go on, and a commit takes 0.26 s. So 16 and 24 workers both loaded 11 million
lines a second, and 20 billion would have taken half an hour. With several inserts in each commit, 24 workers loaded 19 million.
