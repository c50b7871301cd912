# Two billion retail lines, a second time

## The question

[The first run](two-billion-lines.md#the-traffic-does-not-hold) served 130 queries a second of 300. With the proofs of distinct counts
stored, and the other causes that it named mended, do 32 cores hold 300 under the writes, through a resize by half and a lost host?
If not, what is the highest rate that holds, and what stops the next?

One machine cannot say: the table and its derived files take 124 GB, and at 200 million lines a fall back to rows costs too little to
show. The smallest cluster that can is the first run's: eight workers of 4 cores, five more hosts for the resize and the loss, two
coordinators, eight hosts for the store, and a client.

Each figure is from one run, on virtual machines whose network is slow and uses their own cores: about a quarter of a busy worker's.
Workers had 10 GB of memory and 15 GB of cache, or 19 from the third row of the next table on.

## What was wrong

We had blamed the chain's queries' cost. Running the dearest ones alone showed that most of the harm was done by the load itself.

| Seen at 150 queries a second | Cause | Now |
|---|---|---|
| An area's tile of 0.6 CPU-seconds queued for 42 s | It lists 350 million rows and reads 2% of them. Its shape was weighed by the workers' elapsed time, and so was long | Weighed by CPU time |
| A query of 14 CPU-seconds took 1.2 s alone, and 130 | Shuffling 32 MB had it paced, to a 32nd of the cores | Only CPU time does that, and [the floor is higher](pacing.md) |
| Partial aggregates of 95 and 260 MB became 355 and 1,449 | A tally was sent after 100 ms, mostly spent waiting, and each repeats all groups | After 1 s |
| Top products sent 320,000 names from each worker | A join waited only if one thread could take all senders' rows | The workers first merge by the join's key. With the line above, 2,201 ms became 756 |
| Distinct counts read rows for minutes after a start | See below | The chain's totals went from 1,139 ms to 96 |

Joining right after that first merge failed: a fragment can only export the states of its topmost aggregate.

A second batch was measured together. A scan whose long unit has ended no longer counts as a runaway, a stage is long by its bytes for each
holder, an overdue shape that ends as light gives new shapes their trust back, and a refresh may name 131,000 members. Slow tiles of an area's
products then took 1.0 s against 2.2, and slow ad hoc queries 4.1 against 6.5. The worst 10 s got worse. The cost beside runaways was not measured.

## Proofs in the parts

| Option | Verdict |
|---|---|
| One finding for each table, in the catalog | Not built: it is rewritten whole, and grows with the table |
| Each part lists the files whose bounds meet its sources', and the pairs that share a value | Chosen. Of any other pair, only the smaller file's values are sought |

A restarted coordinator then sought the values of 3 files in its first half minute, where it had grouped 1,043. A probe that comes late now costs only the parts
that it is about. A query waits for probes ten times as long, since we had priced a row at half a nanosecond.

**That was only half of it.** Files are cut by their rows, in the middle of a basket, and parts were cut between any two files. So each part
shared a basket with both neighbours, which took two more probes, and two table files in every query. A summary without the store read whole
days instead. Parts now end with periods. They may also have more cells, since a set's first small part had made the others too small:

| Cells, in millions | Before | After |
|---|--:|--:|
| By product and week | 66 | 44 |
| And by channel | 593 | 256 |
| By product and day | 481 | 155 |

Building the summaries again took 558 s on 80 cores with cold caches. The first build took about as long with the sorted copy.
