# Serving filters that come through a join

**Problem.** On 32 hosts, half of the workers' CPU went to one shape: 90 days of one category's sales. It looked up the
`product_id` of every row to keep one in 40. [Sorting by a column](row-order.md) could not help, since 33,000 products in a
row group make no runs.

**Method.** One host's share of `bench.hosts`: 29 million rows, cut from real days of 8.3 million so that a row group has
about 30 stores, on a worker of two threads. Figures are the worker's CPU in ms a query, with reuse off. The starting build
took 9.3, which times 32 is what the hosts had shown. The load average was 25 to 90 on 32 cores, and runs differ by a
fifth. Every build's answers had the same hash.

**Roofline.** The shape needs 4 bytes of 550,000 rows and a sum by store: about 1 ms, beside 1 ms that any query takes.

## Options

| Way | Verdict |
|---|---|
| Sort by the key, with a directory of each key's rows | Built, as an order by `product_id`: 25 ms, no gain. A key has under 4 rows |
| An inverted index beside the file's order | On paper. As large as the key, and a passing row still costs a cache line of each other column, or all of it from the disk |
| Store the joined column with each row group | On paper. Each version of the table needs a pass over all keys. And a scan that finds one form damaged must sort it again, which then needs a second entry that may be gone too |
| Learn groups of keys from the sets that pass | On paper. It needs to see every category, and workers would disagree |
| **Sort by a map from keys to buckets, which is data of its own** | Chosen |

The map is made from one version of the joined table, and named by its content, so workers agree on it. It is in the
file's note, so handover needs to know nothing. A query counts its passing keys by bucket: a bucket with none is passed
over, one with all needs no look at the key, and the others are tested as before. Nothing ties the map to a version, so a
changed table, a past version and even another table are right. Text keys are known by their hashes, and so are always
tested. A small entry for each row group lists where its buckets lie.

A moved key makes one more bucket doubtful, so 200 moved products cost a category's scan an eighth of the rows. Then the
advisor asks for a new map. That threshold is a guess, and the test only checks that it happens.

## Several filters, one order

Each order was forced. The mix has all eight shapes, before any other change; all three runs are given.

| Order | `top_stores` | `top_products` | `margin_by_category` | Mix |
|---|--:|--:|--:|---|
| The file's, by store | 25.8 | 10.1 | 6.5 | 9.5, 9.3, 10.0 |
| Product | 25.1 | 7.3 | 6.1 | 10.4, 8.8, 9.8 |
| Category | 8.4 | 3.9 | 11.1 | 8.6, 8.0, 7.9 |
| Store, category | 9.7 | 5.3 | 7.5 | 8.2, 8.3, 7.6 |
| Region, category | 8.7 | 4.7 | 5.5 | 7.2, 7.0, 7.2 |
| Category, region | 6.3 | 3.3 | 8.2 | 7.6, 7.1, 8.1 |

The advisor now has a model of costs, and adds keys greedily. Its constants are rough readings of these profiles, not a fit.
It chooses one of the last two rows, depending on the traffic. A filter on one store uses the map by region too.

On `bench.wide` (60 million rows, four threads) it chose region, segment, category. Beside the same build without
sorting, `top_stores` took 17 against 38, `margin_by_category` 14 against 25, and the geometric mean of 14 shapes 15.1 against
18.7. One store's trend gained nothing (4.6 and 4.8), where an order by store alone would have served it.

## When to sort

**My wrong guess** was that three scans show what is worth sorting. On `bench.third_schema` the first filter that came chose the
order, 44 row groups were sorted twice, and the first dashboard took 11 s of CPU instead of 3. Now a file is sorted once a
row group's scans would have saved 1.5 ns for each value to be sorted, and only its hot columns are. There the order gains
little: the geometric mean of the 40 queries was 16.9, 17.2 and 19.1 against 18.4, since few of them share a filter.

Looking sparse keys up was the largest part of sorting, 8% of the worker while it lasted, in cache misses. Steps without
branches did not help; prefetching made it 2.7%.

## Smaller changes

| Change | Gain |
|---|---|
| Prefetching the stretches that a gather reads | `margin_by_category` 4.9 to 4.4 and `top_stores` 6.7 to 6.0, in one pair of runs with other changes between them |
| Remembering that a row group is in memory until the tier loses something, and prefetching its small structures | The scanner's share of `top_stores`, beside the kernels': 0.60 to 0.46 |
| Bloom filters, after three searches of a scattered column | `bench.fourth_schema`: `one_account` 54 to 13. They take a byte a row |

With the other work of that day the mix came to 3.5 ms, against 7.4 to 10 for the starting build. Held to AVX2, it was 4.2 to 4.6
against 8.0 to 9.1. `top_stores` is at 4.3 to 6, two to three times its roofline: the rest is a unit's planning and cold lines.

## Memory

`bench.third_schema` reads every column once before it starts, and the tier kept all that: 2.6 GB. Now what is not read again
within 40 s leaves memory. With four threads the worker settles at 3.0 GB against 3.7, but holds 4.3 until then. Of the 3.0,
1.7 are forms, 0.5 of them in the file's order, and about 0.35 the kernels' partner rows. DuckDB holds 2. Half of the forms' bytes
are doubles and short plain text, which are not compressed; that would change the kernels' loops, and was not tried.
