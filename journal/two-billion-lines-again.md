# Two billion retail lines, a second time

## The question

[The first run](two-billion-lines.md#the-traffic-does-not-hold) served 130 queries a second of 300. With the proofs of distinct counts
stored, and the other causes that it named mended, do 32 cores hold 300 under the writes, through a resize by half and a lost host?
If not, what is the highest rate that holds, and what stops the next?

One machine cannot say: the table and its derived files take 124 GB, and at 200 million lines a fall back to rows costs too little to
show. The smallest cluster that can is the first run's: eight workers of 4 cores, five more hosts for the resize and the loss, two
coordinators, eight hosts for the store, and a client.

Each figure is from one run, on virtual machines whose network is slow and uses their own cores: about a quarter of a busy worker's.
Workers had 10 GB of memory and 15 GB of cache, or 19 once the changes below were in.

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

## The answer

**It does not hold.** Without writes, 250 a second held and 300 just missed. With them, no rate that we tried did. So 20 billion lines were not made.
All rows but the first three are of ceb4aefe. "Events" are a destroyed host after about 115 s, and growth to 12 workers from 160 s.

| Run | Seconds | Asked | Served | Refused | Tiles' worst p99, s | Analysts' p99, s | Worker, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Writes, before these changes | 130 | 150 | 149 | 560 | 140 | 150 | 124 |
| Writes, the first batch | 110 | 200 | 203 | 0 | 5.7 | 30 | 89 |
| Writes, the second | 110 | 200 | 203 | 22 | 7.5 | 23 | 86 |
| No writes | 60 | 250 | 246 | 0 | 0.56 | 8.8 | 53 |
| No writes | 60 | 300 | 300 | 0 | 1.02 | 10.4 | 51 |
| Writes | 130 | 70 | 69 | 0 | 3.1 | 5.6 | 171 |
| Writes | 130 | 100 | 101 | 0 | 1.3 | 6.0 | 111 |
| Writes and events | 270 | 100 | 99 | 0 | 3.5 | 13 | 140 |
| Writes and events | 270 | 300 | 245 | 15,164 | 38 | 62 | 81 |

The later rows include that day's other changes to scheduling. All answers were fresh, and the 56 that were computed anew agreed. Only one of those
was the chain's, since the checker must make the rows. Every write committed, but for one change of a dimension in the first row.

Two early runs without writes are left out. One began with empty caches and served 97 of 100 a second. The other served 193 of 200, and 89 queries
failed on the plan that joined right after the first merge.

## What is left, worst first

- **A moved product.** It outdates about 500 parts every two minutes. Each coordinator probes all parts, the chain's tiles by class then cost 400 ms
  and not 80, and upkeep refreshed one or two parts a second, so it never caught up. Writes so cost about 6 cores at any rate. Rewriting parts is the
  wrong design here: a part would need a small file of corrections for its moved members.
- **Ad hoc queries** take 2 to 3 CPU-seconds each, or 7 cores at 300 a second. A median, or a group for each customer, shuffles over 1 GB.
- **A lost host** takes an eighth of the cores and the cache. Its successor, and later the newcomers, pulled only about 25 MB/s in their first minute, while the store was
  nearly idle. Growing took 119 s at both rates. The cause was not traced.
- **Each merge of small files** has its values sought anew. With a correction among them that takes 2 CPU-seconds, and distinct counts wait.
- After a restart of all workers with their disks, queries were refused for 20 to 40 s.
- The last change, which spares a second probe for a widely sold member, was not measured by itself.
