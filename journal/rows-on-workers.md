# Rows on the workers: tiny sets, key filters, tables that grow, and huge pages

## The problem

At 200 million lines, ad hoc queries took 24% of the CPU of `retail`, and the goal was half of that. In a sample of 40, one shape took
two thirds: the baskets of each of a million customers. On `tools`, three tiles that join two facts took 54%.

Under the whole mix of `retail`, **the kernels' loops were only about 15% of the workers' profile.** Waking and switching threads took 10%,
the allocator 10%, and reading, unpacking and converting evicted columns about 15%. So faster loops could gain little there.

## Method

The machine had three to four times as much work as cores, and one program's figures drifted by a third within minutes. So two clusters
of eight workers ran side by side on four cores, and each query went to them in turn, three times. Their answers were compared.
They had the last 25 million lines of `retail` and the last three weeks of `tools`, with reuse and derived files off. Figures are medians,
in milliseconds of CPU. Differences under a tenth mean little, and a quiet machine takes about half as long.

## Each change

| Change | Queries | Before | After |
|---|---|--:|--:|
| Rows are shuffled where a worker's sets would have under six rows each | Eight of baskets by customer | 3,749 | 2,056 |
| A key filter is a Bloom filter, a key's second part seldom gets one, and routes are hashed in vectors | Deliveries joined to orders, for a country (with the next row's change) | 1,527 | 631 |
| | Multiplied measures for a restaurant, in two runs | 159, 89 | 103, 134 |
| `DISTINCT` calls share their work, a partition's tables start at the last one's sizes, and short keys are compared inline | A symmetric sum over 5.6 million lines | 6,194 | 3,981 |
| | The same for one country | 723 | 580 |
| Huge pages from 1.2 GB, **not kept** | 40 ad hoc queries, in two runs | 3,432, 3,574 | 3,014, 3,071 |

- **Tiny sets.** The planner compared all rows with all groups. But each worker makes its own set for a group, and a million customers
  on eight workers left two rows for each. A set costs about as much as six rows.
- **Key filters.** Every worker built an exact index of all the broadcast keys, and did so for each part of the key. That was over half
  of such a join, and it grew with the workers. The planner now counts the workers too, so a large warehouse drops the filter sooner.
- **Growing tables.** Growing and clearing them was a tenth of a partition's time. The estimates are too poor to size them, but
  partitions are alike.
- **The allocator's pool** keeps its free runs in B-trees, and large buffers may fill only half a shelf. The old trees were 3% of the
  profile. This was not timed by itself.

### Huge pages

[An earlier trial](wake-ups-and-misses.md) rejected them on runs that were not paired. My first try at 200 million lines seemed to show
a gain of a fifth, but the coordinator, which had not changed, gained as much.

With full caches, evictions split the pages, and only 40% of a worker's memory stayed huge. To pair that case, one cluster ran the whole
mix with huge pages on every other worker, and then on the rest. The even workers' CPU over the odd ones' was 1.03, 0.97, 1.19 and 1.04
when they had them, and 1.20 and 1.15 when the odd ones did. That is **about 5%, and uncertain.** The peak of memory was the same. Where
the caches were not full, each worker had 65 MB more. On a host that is short of memory, a fault may also wait for the system to
compact, and one later run with them spent 48% of its time in the system, against 23 to 35% in five others. I did not find out why, so they
stay off. The commit "Give huge pages to nodes from 1.2 GB" has them, and deserves a trial on a quiet machine.

## At full size

**The goal of half was missed.** The 40 ad hoc queries ran on the settled 200 million lines, with the old and new programs in turn.

| Workers' ms a query | Before | After |
|---|---|---|
| Charged to the queries | 159, 161, 154 | 142, 137, 146, 140 |
| Of the whole processes | 200, 207, 197 | 326, 243, 250, 259 |

There the longest windows had shuffled rows already, so the first change halved only the shorter ones. The second row rose because of
uncharged work that follows each query with `basket_id IN (SELECT ...)`, and lasts a few seconds. The new program also had all other changes of
those hours, and my guess is a repeated proof of that join in the background. It was not traced.

A second scan for leading groups is now priced by the one key that filters it. Distinct products by category and week had cost 535 to 721 ms
with both scans, and took 400 to 495 in the four runs that this background work left alone.

## The suites

`python -m bench tpc` now has a wide table of long texts, and ClickHouse as a second peer. These are single runs on eight workers and four
crowded cores, beside DuckDB alone, so they are no headline figures. The first two are from before the changes that follow them.

| Suite | Varve, ms | DuckDB | Ratio | Worst over 100 ms | First runs |
|---|--:|--:|--:|---|---|
| Wide, 4 million rows | 5,343 | 6,840 | 0.78 | 7.7, all columns of a top-N | 13,374 against 8,393 |
| TPC-DS at scale 1 | 7,950 | 16,907 | 0.47 | 3.2, query 16 | 15,071 against 18,716 |
| TPC-H at scale 1 | 1,211 | 2,459 | 0.49 | 1.2, query 10 | 3,873 against 2,288 |

TPC-DS 65 took 62 ms against DuckDB's 161, and 89 took 22 against 60. Neither was changed. The wide table then got these, on 2.5 million rows:

| Change | Query | Before | After |
|---|---|---|---|
| Characters are counted in vectors | `avg(length(url))` | 255, 364, 306 | 88, 106, 100 |
| With all lines of a text prefetched | Groups by a URL's host | 914, 1,569, 1,280 | 544, 1,338, 793 |
| | The commonest URLs | 517, 729, 744 | 419, 770, 586 |
| A search prefetches across pages | `LIKE` | 74, 139, 98 | 291, 95, 66 |
| A top-N by one key drops its ties in each partition | 2.5 million groups of one row | 745, 1,131, 753 | 475, 767, 470 |
| A table of tuples prefetches only those whose tag matches, **taken back** | Visitors by phrase | 223, 163, 165 | 136, 194, 189 |
| | And by minute | 131, 214, 194 | 157, 255, 246 |

## Rooflines

| Work | Floor | Now | What is between |
|---|--:|--:|---|
| Baskets by customer, for each scanned line: 1.5 ns to read three columns, and 20 to shuffle and group each fourth | 7 ns | 35 ns | A flat profile. The system has 14%, and the outer aggregate runs in DuckDB |
| A join of two facts by a UUID with a symmetric sum, for each of both sides' rows: five copies of 33 bytes, a probe and three hash tables | 40 ns | 490 ns | Nothing over 5%. Each step passes whole vectors through DuckDB's operators |
| A key of a filter, on each worker: fetch, decode, hash and set | 5 ns | Not timed alone | It was about 130 ns |
| `LIKE` over a dictionary of URLs | The memory's speed | 7 GB/s | |

## Wrong guesses

Fusing a scan that only filters and routes its rows gained nothing: 3,179 against 3,166 ms, and 5,189 against 4,992, on joins of `tools`.

One loop stalled on a load behind a store whose address depends on data, so I took it for the processor's guard against such stores.
In a test of both forms of that loop and of a hash table's, they took the same time. The stalls were misses of the second cache: a
partition of 1 MB builds about 3 MB of tables.

## Not done

- Top products and top listings got only what all queries got. Their profile is mostly the fixed cost of a scan.
- A rollup still groups all rows once for each level, which makes TPC-DS 67 a third of that suite's CPU.
- A wide top-N reads all columns of each row group that has a leading row, and texts still travel with their groups.
- Exports, large merges and a client's loads still pass through the coordinator, and a stage's fixed cost is unchanged.
