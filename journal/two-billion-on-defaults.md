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

## From the load to full speed

Twelve clients and all writes ran from the end of the load. Retention was 20 s until the sort had ended, since the store had no room for more.

| | 2 billion on 16 workers | 5 billion on 24 workers |
|---|---|---|
| Commit | dd1acb8d, and 5be8e52d from minute 15 | 7beeb264, with the pieces of builds weighed by bytes |
| The order was chosen after | 30 s | 40 s |
| Both passes of the sort had ended after | 10 minutes | 16 minutes, at 12 million rows a second in each pass |
| The copy by supplier was whole after | 16 minutes | 21 minutes |
| Summaries that served | 12 of 13 after 20 minutes | **1 of 7 after 28 minutes** |
| Answers a second until then | 2 to 15 until the copy served, and then up to 200 | 1 to 20 |
| Stored GB: the table, derived files, and the most that was seen in the store | 73, 35, 135 | 185, 92, 340 |

**Five billion lines did not settle under the writes.** A build took 3 to 9 minutes, and the step that must then catch up has some 20 corrections and 14 changed dimensions
before it. The workers shuffled up to 1.2 GB a second, and three of them filled the 5 GB that their caches left. Which query did that was not traced. The short retention is
part of the cause, since a state cannot step over expired changes. But raising it to 20 minutes did not help within the next ten. With loads as the only
writes, and restarted on 7f655a0e, all seven served within seven minutes. With all writes again, 48 clients then got 80 answers a second, with a worst p99 of 37 s, at 548 ms of the
workers' CPU each. **No answer at five billion was computed anew,** so those figures only show the way.

Summaries also began while the sort was under way. Those builds were wasted, and their pins kept replaced files in the store for eight minutes. And a copy that the choice
later dropped was built before the one that spared most, in both runs.

## What was wrong at two billion

| Seen | Cause | Now |
|---|---|---|
| The idle cluster used 14 of its 24 cores, and tiles got `53200` | A summary with sets of customers has 224 cells a week, which looked like a tiny file. So builds joined six such pieces, and steps folded all files, on the coordinator | Files are weighed by their bytes too. The idle cluster uses 0.1 cores, and all 15 summaries served after 220 s of writes |
| A supplier's tile pulled 1.7 MB from peers, with all caches full | A copy had 512 groups and its parts 235 row groups, so three workers cached each of those. At 20 billion nine would | A copy has no more groups than a part has row groups. That was not measured by itself |
| A cancel over TLS was reported as failed | The coordinator closed without TLS's last message | It sends that |
| A third of a sorting host went to the network | Inputs came from their owners, and outputs went to theirs and to standbys | Large rewrites read the store. Standbys still took 110 to 270 MB a second during the sorts |

A wrong guess: we first mended only the build of that summary, and took its return for a dead end. It was the fold, and perhaps also the short retention.

## The runs

**500 a second is far out of reach on these 32 cores.** All rows are beside writes and on eight workers, unless they say otherwise. Open loops had 4,000 connections.

| Commit | Loop | Seconds | Answers a second | Tiles' worst p99, s | Refused | Workers' CPU a query, ms |
|---|---|--:|--:|--:|--:|--:|
| 5be8e52d, 16 workers | 24 clients | 60, 100 | 198, 237 | 1.3, 1.6 | 1, 1 | 126, 110 |
| cf73b08b | 24 clients | 200 | 87 | 5.6 | 0 | 165 |
| cf73b08b | 60 a second | 60 | 59 | 0.73 | 0 | 100 |
| 7beeb264, just restarted | 24 clients | 150 | 63 | 8.1 | 1 | |
| 7beeb264 | 70 a second | 180 | 70 | 4.2 | 4 | 214 |
| 7beeb264, no changed dimensions | 24 clients | 90 | 102 | 1.7 | 4 | 144 |
| 7beeb264, with events | 60 a second | 600 | 59 | 9.9 | 2 | 211 |
| 7f655a0e, just restarted | 12 clients | 220 | 134 | 1.1 | 0 | 97 |
| 7f655a0e, with events | 80 a second | 600 | 74 | Refusals | 3,972 | 224 |

The runs of 7beeb264 had the summary that never settled. Closed loops count as refused the queries that were canceled at their end. All answers
were fresh. Of the runs of 5be8e52d, 179 answers were computed anew on 16 shares, 17 of them the chain's, and all were right. So were 80 of the two runs of cf73b08b,
531 of the events at 60 a second, and 538 of those at 80. The last two had 126 and 54 of the chain's. The four other runs were not checked in that way. The last check took 7 minutes
on 26 shares, and then 98 s to merge. All runs together took 273 core-hours.

**The events** were growth to 12 workers, the way back to 8, and a destroyed host.

| | At 60 a second | At 80 a second |
|---|---|---|
| Stretches of 10 s with a p99 over 1 s | 19 of 60 | 50 of 60. The first 80 s held |
| Growth | Not done after 210 s. Each newcomer pulled 17 to 36 MB a second | 243 s. The newcomers got 59 GB, which is 36% of what was cached |
| The store's reads in its first minutes | 9 to 12 MB a second | 16 MB a second |
| The destroyed host | No refusal, and a p99 of 1.4 s, as at other times | It came when queries were already being refused |
| Scanned bytes from the own cache, peers and the store | | 97.6%, 1.8%, 0.5% |

At 80 a second the run fell into a state that it did not leave. Writes' steps missed their 15 s, so up to 8 of 18 summaries lagged or were not yet built. The chain's tiles then read rows, which took
the cores that the steps needed. What began it was not traced. It coincided with the end of the growth, and with new summaries that the choice had added.

## Where the time goes, and the next bottleneck

A query is charged 58 to 77 ms of the workers' CPU. The typical one takes 7 to 13 ms, and the chain's queries, which are one in twenty, take about three quarters of the sum.

| Query | Workers' CPU |
|---|--:|
| A store's or area's tile from a summary | 1 to 2 ms |
| A supplier's tile from the copy | 12 ms |
| A store's tile from the table | 18 ms |
| An ad hoc query | 1.7 to 2.4 s, and 5.3 s at five billion |
| The chain's top products, two in three from a summary of 34 million cells | 1.6 to 3.1 s |
| The chain's distinct customers, from rows and from sets | 7 to 10 s, and 1.5 s |

The workers' profile is flat: `memmove` has 4.6%, gathering 4.2%, unpacking from the disk 4%, filtering 3.5%, and Bloom filters and AES 2% each. A coordinator's is flat too, and both together
used under two of their eight cores. At 500 a second, the 16 cores that the network leaves allow 32 ms a query, of which ad hoc queries alone take 20.

The next bottlenecks, worst first:

1. **A summary that lags does not catch up under load.** Its step grows with every write that it misses. A changed dimension took a median of 9 to 16 s, which is most of the wait for steps.
2. **The choice keeps adding summaries** that spare 2 to 10%, at 80 to 270 CPU-seconds for each build, and each makes every write dearer.
3. **The chain's top products and ad hoc queries** grow with the table.
4. **A newcomer serves too late.** It idles for four minutes while its peers are busy.

Power losses, partitions and stepped clocks were not tried on these hosts, and nor was a catalog of millions of files with derived ones.
