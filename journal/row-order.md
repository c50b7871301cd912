# Sorting cached row groups by what queries filter on

**Problem.** Data in order of arrival has every store in every zone. A filter on one store read all of `store_id`, and one
on a region (a tenth of the stores) touched nearly every cache line of every other column. A copy clustered within each
day was 1.2 to 3 times faster, but most users never set `cluster_by`.

## Options

| Way | Verdict |
|---|---|
| Cluster the files, in compaction | Rewrites the store, moves every cache entry, and serves one key for all warehouses. Not built |
| An inverted index for each row group | On paper only. The index of `product_id` is as large as the column, and one category touches half as many lines of it as a scan. The other columns' reads stay scattered |
| **Sort each row group's forms** | Costs no memory: the key shrinks from 2 bytes a row to about 0.1 |

## Design

- The order is a stable sort by the keys' values, so every worker makes the same bytes, and its ID is part of a form's
  name. Handover and copies then need to know nothing. A small note for each file says which order to look for.
- No map back to the file's positions is kept. Whoever needs positions or the file's order (writes, `table_changes`, the
  general path) reads the unsorted form. That stays on the disk as the first to be evicted, so the price is disk that
  would otherwise be free, or one more read of the store.
- A scan may have read some columns in sorted order when it finds another evicted or damaged. So sorting one column must
  work in the scanning thread too. The same code serves a column that turns hot later.
- The kernels' sieves report what they remove, so joins count as filters do. A key that hardly repeats, such as
  `product_id`, counts only for filters so selective that zones would serve them.

## Gain

45 million sales of `bench.wide`, one worker, the same build with sorting switched off and on. The worker's CPU in ms, the
median of six queries, in two and three passes. The machine's load average was about 90 on 32 cores, which about doubles
every figure; the kernels were still those of 0.1.0.

| Shape | Filter | In the file's order | Sorted by store |
|---|---|--:|--:|
| `margin_by_category` | Region | 82, 81 | 35, 39, 52 |
| `distinct_customers` | Region | 68, 75 | 56, 47, 57 |
| `store_trend` | Store | 18, 19 | 10, 14, 15 |
| `top_brands` | Store | 33, 28 | 22, 25, 23 |
| `hourly_revenue` | Region | 10, 9 | 7, 8, 9 |
| `top_stores` | Category | 90, 87 | 74, 80, 95 |
| `top_products` | Category | 32, 37 | 28, 33, 35 |
| `region_by_channel` | None | 37, 36 | 35, 36, 44 |
| A closed loop of these eight, for each query | | 71, 50, 47 | 49, 28, 29 |

The first loop of each includes warming row groups that the passes had not read. I had expected ten times for one store.
Its scan did vanish, and what is left is the fixed cost of a unit and of waking threads.

## Costs

- **CPU:** the pass during which 360 MB of forms were read from the disk and sorted took 7.9 s instead of about 2.
- **Disk:** 362 MB became 761, since there was room for both orders.
- **Cold queries and loads:** nothing is sorted before a row group's third scan, and a load does not wait for it.
- **A disk that is too small** was my wrong guess: I thought that sorting would be harmless there. With 200 MB for a hot set
  of 360, a query took 1,080, 1,390 and 780 ms of CPU with it and 500, 750 and 640 without. Each miss sorted again and
  fetched the key too. Sorting now stops while the disk evicts hot entries. With 400 MB it still gained: 61 and 60 against
  73 and 93.

Filters on the category gain nothing, and `top_stores` is half of the dashboards' work. That led to
[joined-order.md](joined-order.md), which also replaced the choice of keys and the rule of three scans.
