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
| Huge pages from 1.2 GB | 40 ad hoc queries, in two runs | 3,432, 3,574 | 3,014, 3,071 |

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
the caches were not full, each worker had 65 MB more. On a host that is short of memory, a fault may also wait for the system to compact.

## Rooflines

| Work | Floor | Now | What is between |
|---|--:|--:|---|
| Baskets by customer, for each scanned line: 1.5 ns to read three columns, and 20 to shuffle and group each fourth | 7 ns | 35 ns | A flat profile. The system has 14%, and the outer aggregate runs in DuckDB |
| A join of two facts by a UUID with a symmetric sum, for each of both sides' rows: five copies of 33 bytes, a probe and three hash tables | 40 ns | 490 ns | Nothing over 5%. Each step passes whole vectors through DuckDB's operators |
| A key of a filter, on each worker: fetch, decode, hash and set | 5 ns | Not timed alone | It was about 130 ns |
| `LIKE` over a dictionary of URLs | The memory's speed | 7 GB/s | |

## Wrong guesses

One loop stalled on a load behind a store whose address depends on data, so I took it for the processor's guard against such stores.
In a test of both forms of that loop and of a hash table's, they took the same time. The stalls were misses of the second cache: a
partition of 1 MB builds about 3 MB of tables.

## Not done

- Top products and top listings got only what all queries got. Their profile is mostly the fixed cost of a scan.
- A rollup still groups all rows once for each level, which makes TPC-DS 67 a third of that suite's CPU.
- A wide top-N reads all columns of each row group that has a leading row, and texts still travel with their groups.
- Exports, large merges and a client's loads still pass through the coordinator, and a stage's fixed cost is unchanged.
