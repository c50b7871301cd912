# Many groups, and what they send

## Problem

On 32 hosts, answers of ten rows sent their coordinator 1.2 to 47 MB. On one worker, groups keyed by a dimension's texts
cost hundreds of nanoseconds a row: each thread hashed the texts, sent them, and DuckDB's operators hashed them again.

## Rooflines

Estimates, for a core of 4 GHz with 1 MB of its own cache: 0.3 ns to read a packed column, 1 ns to add into a cached
array, 3 ns for a prefetched hash table, 15 ns to hash and compare a text. Sizes are those of `bench/wide` at 60 million rows.

| Shape | Least work | Roofline |
|---|---|--:|
| Best sellers | 3.5 million rows into an array; 100,000 names hashed once | 7 ms |
| Best customers | 1.5 million rows partitioned (2 ns) and hashed; ten names read | 8 ms |
| Top searches | 3.5 million rows through a code's number into an array | 7 ms |
| Distinct customers | 14 million rows filtered; 1.4 million bits set | 7 ms |

On the wire, a worker with 250,000 of 10 million IDs for one channel needs log2(40) + 1.44 = 6.8 bits for each. So the
21 million pairs of that query on 32 hosts cannot move in under 18 MB. A tree of merges would not help either: the four
finished bitmaps alone take 5 MB. Only cutting the range of values keeps the coordinator under 1 MB.

## Options

| Option | Outcome |
|---|---|
| Send a dimension's row numbers or codes, and decode them in the merge | Not built. It is the fastest, but all workers must number alike, and one that falls back to DuckDB's operators has no codes |
| Take the top-N before the join | Not built. It needs a unique key, which only a worker's index knows |
| Rewrite `sum` and `count` as sums of sums | Not built. `avg` would round differently, and the types need a further projection. The existing states merge in about 3 ns |
| Sum by the join's key, shuffle, join afterwards | Chosen. It is exact also for repeated keys. A semi join stays below, so that no expression sees a row without a partner |
| Let the kernels read partitions themselves | Not built. As an operator over DuckDB's chunks they also group the rows of a join of facts, for one copy of each value |
| Blocks of 65,536 values as lists of two bytes | Not built. It saves sorting, but 42 MB a query is more than those hosts' links carry |

## What each change gave

One worker of 26 threads, 30 million rows, a machine at three times its cores' load. CPU is the median of five runs, in
milliseconds, and the same build varied up to fourfold, so only large ratios mean anything. Bytes are exact.

Packing each word of a batch into its bits, and merging a worker's threads, in kB sent to the coordinator:

| Shape | Before | Packed | Threads merged |
|---|--:|--:|--:|
| Top products | 251 | 122 | 63 |
| Top stores | 154 | | 36 |

Merging among the workers with the kernels, before joined tables became cheaper:

| Shape | CPU before | After | kB to the coordinator before | After | kB shuffled before | After |
|---|--:|--:|--:|--:|--:|--:|
| Best sellers | 1,932 | 213 | 10,330 | 0.2 | 0 | 5,691 |
| Top searches | 543 | 674 | 5,180 | 3 | 0 | 16,044 |
| Distinct customers | 144 | 156 | 5,335 | 1 | 0 | 2,981 |
| Distinct customers, unfiltered | 535 | 627 | 27,737 | 2 | 0 | 16,474 |
| Top customers | 2,561 | 1,532 | 59 | 59 | 119,998 | 119,998 |
| Products by channel | 3,924 | 1,757 | 17 | 17 | 57,645 | 54,031 |
| Distinct baskets | 7,340 | 2,732 | 3 | 3 | 194,735 | 104,999 |

Distinct counts gained bytes, not time. With two threads the two of them shuffle 1.8 and 8.6 MB, which is 1.3 and 0.6
bytes a row. On 32 hosts, distinct customers sent its coordinator 1 kB instead of 44 MB and shuffled 25 MB. Alone it ran
only 31 times a second there, because threads waited for their slices.

No shape is shown to be near its roofline. With two threads on the loaded machine, best sellers took 118 ms, best customers
179 and top searches 393. In best customers a quarter is the hash table and its growth, and a fifth the shuffle.

[whole-scans.md](whole-scans.md) takes these shapes further, and measures their rooflines.

## Costs, and wrong guesses

- A second fragment costs about 5 ms on the loaded coordinator, and its partial results cannot be kept. So with reuse on, up to
  8 MB of a large scan are still gathered.
- Threads that each take one row group hardly shrink 100,000 groups: 26 of them shuffled 523,000. Only gathered output is
  merged across threads; a shuffle's second fragment does it in parallel.
- We took DuckDB's aggregate to spill whatever the kernels cannot hold. It does not for one bucket whose groups exceed memory,
  with or without the kernels, so the test of the fallback uses keys that DuckDB holds in fewer bytes.
- The first planner judged a volatile key before the partial aggregate had computed it, and gathered a million groups.
  Four tests of lost workers found that, since no shuffle was left to lose.
- Not tried: bounds from each worker's own top-N, which would spare shuffling most groups; arrays indexed by range
  partitions.
