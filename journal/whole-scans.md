# Tallies and whole scans

## Problem

On the third schema, `shipper_sizes`, `industry_weeks`, `active_shippers` and `busiest_lanes` took about DuckDB's CPU or
more, and so did `top_searches` of `bench.wide`. The profiles were flat: each turn of each thread made its groups anew,
turned them into DuckDB's states, serialised them, and a second fragment hashed them again, all inside one process.

Figures here are the worker's CPU in ms, the median of 7 to 15 runs, on one worker of 4 threads with reuse off. The
machine was at up to twice its cores' load, and one build varied by half, so only large ratios mean anything. DuckDB
1.5.1 ran on one thread.

## Options

| Option | Outcome |
|---|---|
| One table that the threads share | Not built. A turn that is cancelled or reissued could not take its rows out again |
| Keep a turn's groups in memory, as a *tally*, and leave it with its units to another turn | Chosen. The ledger still sees one batch that names its units |
| A plan without a merge for a lone worker | Not built. A worker may join or die during the scan, so the plan must be right for any batches |
| Tell the worker how many units the scan has, and let a batch that covers them finish its groups | Chosen. It applies `HAVING` and top-N, and sends counts for sets and only the deciding values for quantiles. The merge stays, over a few rows |
| Every thread for every scan | Dropped for light scans. Each thread makes every group again, so one joins only for 2 ms of work, or up to 20 ms with many groups |

## What each change gave

"First" is *Keep a worker's groups in memory until its batch, and finish whole scans there*, which also brought
[vocabularies](group-numbers.md) and [new sets](distinct-sets.md); those were not measured apart. "Last" includes all later
changes to the kernels, also those to joins.

| Shape | Before | First | Last | DuckDB |
|---|--:|--:|--:|--:|
| `active_shippers` | 336 | 18 | 16 | 490 |
| `busiest_lanes` | 83 | 13 | 7-15 | 117 |
| `shipper_sizes` | 186 | 82 | 42 | 158 |
| `transit_percentiles` | 49 | 18 | 5-11 | 37 |
| `top_searches` | 310 | 57 | 22-27 | 223 |
| Medians by service | 363 | 90 | 47 | 174 |
| `stddev`, `var_pop` and `corr` | 170 | | 83-98 | 220 |
| `arg_max` of a text | 697 | | 46 | 314 |
| `bool_or`, `bool_and` and `count_if` | 65 | | 28 | 66 |
| Top 20 rows of 14 days | 71 | | 5 | 69 |

The last line is *Run a top-N of rows in the kernels, and choose texts in two halves*: zones are read best first, and the
other columns only for rows that win. Eight clients in a closed loop over 17 shapes of these kinds got 26 answers a second
before and 87 after, all equal to DuckDB's.

## Rooflines

For the heaviest shapes of `bench.wide`, loops written by hand do the least work on plain arrays with the same sizes and
skew. They ran on the same machine in the same minute. They read no files and have no fixed cost, which is 2 to 3 ms.

| Shape | The loop | Roofline | Varve | Ratio |
|---|---|--:|--:|--:|
| `top_cities` | 7 million bits tested; an eighth looked up among 6 million | 24 | 26 | 1.1 |
| `top_searches` | 3.5 million codes through a map into 200,000 counters | 12-14 | 27 | 2.1 |
| `segments` | 3.5 million prefetched look-ups among 6 million | 8 | 20 | 2.5 |
| `best_sellers` | 3.5 million rows into 100,000 pairs of cells | 5 | 14 | 2.7 |
| `best_customers` | 1.5 million rows partitioned, then summed in the cache | 9 | 35-43 | 4.3 |
| `distinct_customers` | 1.4 million bits set; the rows are given, not filtered from 14 million | 3 | 21 | 7 |

So one is within twice its roofline. `best_customers` misses the cache twice a row, for the number and for the sums, where
the loop partitions first. Half of `distinct_customers` is finding and gathering its rows, which its loop leaves out. The
[estimate](many-groups.md#rooflines) of 7 ms for `top_searches` was too low: the loop itself takes 12.

## Costs, and wrong guesses

- Fewer threads cost a lone query time. `best_customers` went from 38 ms to about 50, and `distinct_customers` from 16 to
  24. A count of distinct days for each of 1.4 million accounts went from 93 to about 155 ms, for a quarter less CPU,
  since one thread writes all its groups.
- A lone worker that dies loses up to 1 s of a scan's work, not 200 ms.
- Without a `HAVING` or top-N, a whole scan's groups are still shuffled and hashed again. That is half of
  `shipper_sizes`, and of that count of days.
- Sums of powers around a group's first value lose digits when that value is an outlier, so variances recentre.
- Not done: kernels for `approx_count_distinct`, `mode` and quantiles of intervals; a top-N led by a text; bounds that
  spare several workers shuffling all groups for a top-N.
