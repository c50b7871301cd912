# Two billion retail lines on separate hosts

## The question

Period sorts, sorted copies, summaries and masks have run on 200 million lines and one worker. Do they serve two billion lines at 300
queries a second on 32 cores, under the writes, through a resize by half and a lost host? And which parts of loading, sorting,
building and querying are serial, or grow with the number of files, and would stop 20 billion?

One machine cannot say: the table and its derived files take over 100 GB, and its disk has 39 free. The smallest cluster that can has
eight workers of 4 cores, four more for the resize, and eight hosts for the store, since each has 24 GB.

Each figure below is from one run, on virtual machines whose network is slow and uses their own cores. Their processors differ by up
to a factor of two. There were two coordinators of 4 cores, and each worker had 10 GB of memory and 15 GB of cache.

## The first attempt

It was given up after 25 minutes, with a third of the first sort done.

| What was seen | Cause | What was done |
|---|---|---|
| Loading kept under 60% of the cores busy | Lanes were placed by hash, and taken in turn | An insert takes the lane that is free: 0.54 s for each, against 1.09 (the store changed too) |
| Sorts read 40 MB/s in all, and the log waited for the store | Reads were of 67 KB, and MinIO over eight 1-core hosts moved about ten times that inside for each | `bench.hosts.store_router` joins eight stand-ins by redirects |
| A round of 16 sorts waited for its busiest worker | Each went to the owner of its first file | It goes to the worker with the fewest |
| The store held 123 GB for a table of 71 | `OPTIMIZE` pinned its first version to its end | It pins each round's |
| The other coordinator repeated the sorts, and built from files that were about to go | It knew nothing of the `OPTIMIZE` | It asks |

## Periods of many files

A week has 15 files here, and 150 at 20 billion. The first sort leaves it as 3 or 22 overlapping runs. Merging six neighbours at a time
is a bubble sort by blocks. Now the keys are cut into slices of about six files. Each worker reads its slice of every file, which the
footers prune, and all commit together. In the planner's model, a row is written 2.01 times at 12 files a period and 2.05 at 120.

| Option | Verdict |
|---|---|
| Cut only at the files' bounds | All runs have nearly the same bounds, so a slice would hold a file of each. Integers are interpolated; other types still have this limit |
| Leave the runs unmerged | A store's week would be 22 row groups, each read for a hundredth of its rows |
| Shuffle the rows by ranges | Decoded, 20 billion are 7 TB. Not built |
| Have the benchmark write rows in their final order | It would save both passes, but needs a sorted table of baskets first, and loads that notice their order. Not built |

Catching up with masks needed one change: a sort now records its rows' stored positions, since a slice cannot count the rows that it skips.

**Two faults showed only on the hosts.** The background began a round just before `OPTIMIZE` and won its races. `OPTIMIZE` took those
outputs for new loads, and returned with their late rows unsplit, which later cost a third pass over all weeks. And it counted the ready
workers once, so after a restart it ran two sorts at a time. Both are mended, but the sort was not timed again.

## Builds

All cells of a summary passed through one coordinator. Parts of over 500,000 cells are now sorted and written by workers, as a clustered
`INSERT` is. That was not timed by itself; the coordinator used 0.5 to 2.5 cores during the builds.

| Phase | Time | Cores | Stored |
|---|--:|--:|--:|
| Making the rows | 456 s | 32 | 70 GB |
| Two passes of sorting, without the third | 1,151 s | 32 | 76 GB in 1,043 files |
| The copy, of which a third was there, and 22 summaries | 538 s | 80 | 35 and 13 GB |

By proportion, 20 billion take 65 minutes on 256 cores. A sort takes about 6 µs a row here, a third of that in the kernel.

## The traffic does not hold

On 78c9c676, before the faster handover, eight workers were asked for 300 queries a second under the writes. They began with partly cold
caches. A first run was stopped after 270 s without a check; by `sys.queries` it refused 31 to 40% in its last minutes. In the second,
one host was lost after 190 s and the warehouse was resized to 12 after 260. The lost host had seemed the busiest. Two newcomers were
still warming 220 s later.

Its last 230 s served **129.9 a second,** and refused 23% of the queries. The tiles' worst p99 was 177 s, mostly spent waiting for a
connection. All 40 answers that were computed anew agreed, and all were fresh. Every load and correction committed, but only 5 of 12
changes of dimensions. With 18.3 cores busy, an answer cost the workers 124 ms and the coordinators 16.

| Scope, by `sys.queries` near the end | Workers, ms | Coordinator, ms | Of the mean query, ms |
|---|--:|--:|--:|
| Chain | 1,171 | 10.8 | 76, of which totals 29 and ad hoc 18 |
| Area | 57 | 7.0 | 8 |
| Store | 12.6 | 6.2 | 9 |
| Supplier | 8.7 | 4.0 | 4 |

That sample has too many of the chain's queries, since they finished last.

- **Light queries wait at the workers.** One of 2 ms of CPU, admitted at once, took 280 to 450 ms. Some 85 scans of 0.1 to over 20 CPU
  seconds ran beside it, and a quarter of the cores were idle. The cause was not traced.
- **Distinct counts were hardly served by summaries for the first ten minutes.** Each coordinator that starts compares the counted values of all files, which
  shuffles the column inside users' queries. That should be stored with the parts.
- **Long queries pile up.** Over 120 were queued, some for five minutes. They held the clients' connections, so the senders fell behind.
- A changed product sent some of the chain's tiles to 800 table files.
- An eighth of a coordinator's profile is the search for work to steal.

## Fan-out is open

A store's tile reads 33 to 36 files, so it asks every worker, for 2 to 9 ms of their CPU in all. Giving a small scan to few workers would
have each cache other workers' files, and these are of up to 70 MB. Placing the files of one key range together would not, but changes
placement for the cache and handover too. Neither was built. Idle links for calls now close after a minute or two.
