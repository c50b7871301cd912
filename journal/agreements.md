# Filters carried across a join of two large tables

## The problem

On the `tools` portal at 100 million lines, joins of two fact tables by a UUID took about 46% of the CPU that was charged to queries.
A tool filters one table, say orders by shop and time, and joins the other by its key alone. Random keys lie in every row group, so no
statistic skips any, and a query for one shop's week read the whole key column of the other table.

The roofline is the query as a person would write it, with the same filters on both tables. It reads a few row groups of each and takes a
few milliseconds. The design has to reach that without being told that the two filters mean the same.

## The options

| Option | What it gives | Verdict |
|---|---|---|
| Bloom filters for each row group, tried with the other side's keys | One order: 11 ms to 3 | Kept for few keys. With many keys, every group passes for one of them |
| An index from key to row group | A random access for each key, and a structure to keep up under every write | Not built |
| A declared constraint | Nothing on defaults, and wrong answers if it is false | Not built |
| A proof from the data that both tables agree on the filtered column | The roofline, after a one-off join | Chosen |

An *agreement* says that all rows with equal keys have the same value in two columns, or times within a known distance. It is stated of two
sets of data files, which never change, so there is nothing to void. A delete only removes rows, which cannot make it false. A query whose
files lie in both sets gets the filter on its other scan, and any other query runs as before. The carried filter is an ordinary one, so it
prunes files and picks sorted copies like any other.

## What it gained

These are median milliseconds of the workers' CPU, at 100 million lines with eight workers on a crowded machine. They come from single runs
that did not alternate, and the ranges span the later runs. The later program also had the [changes for UUIDs](uuid-keys.md).

| Shape | Before | After |
|---|---|---|
| Cube's multiplied measures | 104 | 3 to 5 |
| Looker's symmetric sums | 21 | 4 to 6 |
| Lateness of deliveries | 115 | 4 to 18 |
| A ratio of two facts | 23 | 2 to 6 |

Keeping the plans of left joins between two large tables took the coordinator's time for the symmetric sums from 17 ms to 3.

The whole portal went from 25.6 ms of CPU a query to 14.9, with all 36 checked answers right. That compares two single runs with different
cores and write paces (eight cores at 0.75, three at 0.33), and the later program had many other changes, so it is not this design's gain
alone. A run with a warm-up of 90 s instead of 150, while the first proofs and a test suite ran, took 33.7 ms. The goal of 1,000 queries a
second needs about 6 ms, and is not met.

## The price of a proof

A probe joins the files that are new to one set with all of the other. For 1.5 million orders and 3.2 million lines:

| Probe | CPU, ms |
|---|---|
| Grouped by the raw keys | about 5,000 |
| Grouped by hashes of the keys | about 3,000 |
| A plain join | 2,400 |
| A join of the hashes, not grouped | 1,400 |

Hashes are safe, since a collision can only add a pair of rows, and so can only spoil a proof or widen a distance. The probe after a load of
150 rows takes 3 to 10 ms.

The first version proved an agreement after four queries had wanted it, and spent about 120 s of CPU at the start, partly on joins that
would never repay it. Now a file is proved when the queries that lacked it have wasted about what the proof costs, as in the problem of
renting or buying skis. The first guess at that price, 40 sieved rows for each row proved, was far too low: the measured price is 150 or
more, and the code uses 120.

## Under faults

The suites in `tests/faults` do not check that they reach this mechanism. In one trial, three clients ran joins and
distinct counts twice in one snapshot, with and without pruning, beside loads, deletes, compactions and at last rows that disagreed. Workers
were killed or paused 22 times and the coordinator was killed once. All 1,401 pairs of answers were equal, 254 of them with a carried
filter, and the only errors were the connections that the coordinator's death closed.

## What failed

- A compaction replaced proved files by unproved ones, which showed as a test that failed now and then. The proof now follows a compaction,
  whose output has no row that its inputs lacked.
- Rewriting Looker's symmetric sums as two levels of grouping took 4,010 ms by hand at the widest scope, where the join alone takes 2,000.
  It gained nothing and was not built.

## What is left

- At the scope of a country or the whole firm the filters spare little, and the join is shuffled at about 400 ns a row. An agreement on the
  column that both tables are sorted by would allow a join of row group with row group, without a shuffle. That is the next gain.
- Proofs are kept in memory only, and a probe runs inside the query that pays for it, which can take seconds after a start.
- One row that disagrees ends the agreement for 30 minutes. Real data will have such rows, and a short list of exceptions would serve it.
- Inner joins of two large tables with the clock in a filter still have no kept plan.
