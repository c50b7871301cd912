# Fewer copies, and a choice that rests

This follows [copies with several keys](copies-with-several-keys.md). Unless they say otherwise, figures are the workers' CPU on 200 million lines of `marketplace`,
with eight workers on eight cores, reuse off and no writes. The same 2,000 queries were replayed until the caches were warm. **The machine's load was 70 to 270,
and each layout was chosen once,** so differences under a tenth mean little.

## The problem

Varve had chosen four copies that overlapped. Three began with the vertical, for the latest quarter, eighth and eighth, and one was a quarter by brand.
It also had an index of buyers. Every further choice added one or two summaries that nearly repeated others, at 12 to 40 CPU-seconds each, also after a restart.

At two billion lines it kept adding summaries that spared 2 to 10%. At 20 billion the copy by supplier came out at 53% of the table. It was dropped, and declaring it then
cost the table all its chosen summaries.

## What an administrator could declare

These are ms for each query of the whole mix. The copies were declared with a patched program, since SQL cannot name the latest half. They took 64% of the table, so the column is a bound and no layout.

| Scope | Queries | The table alone | Halves by brand and by (vertical, country, warehouse), and the chosen summaries |
|---|--:|--:|--:|
| A brand | 19% | 6.5 | 1.8 |
| A country | 7.5% | 2.9 | 2.1 |
| The company | 3.7% | 2.9 | 2.2 |
| A vertical | 2.9% | 2.1 | 0.4 |
| A warehouse | 7.5% | 1.8 | 0.9 |
| Ad hoc | 1.1% | 0.9 | 1.0 |
| A seller | 54% | 0.5 | 0.7 |
| One buyer, with the index in the last column | 2.2% | 0.40 | 0.40 |
| All | | 18.1 | 9.6 |

So no choice within the budget gives more than about a factor of two. What is left is rows that pass, led by top listings with 2.7 ms. And four things showed the model wrong.

- **The index spared nothing** for its 346 MB. It keeps the least and greatest seller of a buyer, and those enclose most sellers.
- **A filter on the table's own column costs a third of one through a large dimension.** A copy by country gained little, and the model had valued it like that by brand.
- **Rows in several pieces go to several workers.** Brands' tiles took 0.5 to 1.3 ms up to their median from a copy by brand, and 1.7 to 7 from an eighth by vertical and brand, which some of their windows outran.
- **A sample counted files,** and most files of a table that is being loaded are tiny and late. So copies of the latest rows seemed to cover more than they did.

## The changes

They were measured together, except where a row has a figure.

| Change | Why |
|---|---|
| The price of room falls in steps, and at each step every new copy is chosen again beside the others | A search that only adds gives the same users a second copy where the first should grow. From the same samples, it picks two copies in place of four |
| The model has the costs above | |
| An index counts by how often two rows of one value share the table's sort key, in the drawn rows | It spares 346 MB, and 63 million cells to keep |
| A copy's columns also follow what other users' tiles read, while its own samples are few | A copy from 859 samples lacked `coupon_code`, and that tile then cost more than any other of the brands |
| Upkeep is dearer where each thread has more rows | Building grows with the table, and prices had been shares of a query's least cost alone |
| A built layout changes only for 4% beyond the prices | The best of hundreds of changes always seems to gain a little |
| Built copies may stay at up to 57%, small summaries always have 3%, and a dropped copy's measured size is remembered | This is for the run at 20 billion lines. Unit tests show it, and no settling at that size has |

| Layout, under one program | Charged to queries, in the warm passes | All of the workers' CPU |
|---|---|---|
| The earlier choice: four copies, the index and summaries | 10.6, 10.5, 10.2 | 14.7, 14.4, 13.8 |
| This one: quarters by brand and by country, an eighth by vertical, and seven summaries | 8.7, 8.4, 8.0 | 12.7, 12.3, 11.6 |

The two were not run alternately. The second took 55% of the table against the first's 52%, since its quarters kept files past their edge. A copy is now sized with those, which was not timed.

## What it costs on the other portals

For `retail`, both searches chose from empty pools, side by side, on 80 million lines and two workers with four threads in all. One program then ran both layouts, alternately or side by side.

| | The earlier search | This one, at 7a1d55e7 |
|---|---|---|
| Summaries, and choices that changed something | 14, 5 | 8, 2 |
| Charged to queries, without writes | 2.0, 1.8 | 2.5, 2.5 |
| All of the workers' CPU, beside writes | 5.3, 4.6 | 5.6, 4.0 |

So the six summaries spared about what their upkeep took, at 400 queries a second. At higher rates they would win. **That layout had come to rest too early:** on 2,000 samples, and against a threshold of 6% of a sum
that included the prices. From 6,000 samples the search wanted twelve summaries, and its estimate was a quarter lower. The threshold is now 4% of the queries' cost, and applies in full only to a full pool. The price of
upkeep was lowered too. `retail` was not timed again.

On `tools` at 30 million lines, both searches chose four files with nearly the same keys. Under one program the queries were charged 2.5, 2.1 and 2.0 ms on the
earlier layout, and 2.8, 2.3 and 2.0 on this one.

## What failed, and what was not built

| Idea | Verdict |
|---|---|
| Let [the cache's order of rows](reordering-sorted-tables.md) serve wide scans of a table with a period, so that no stored byte is needed | Tried by one condition in `stage.cpp`, which was not committed. After 3,500 queries, those of brands, warehouses, countries and verticals took 30 ms against 33. It sorts behind queries, so a busy worker hardly gets to it |
| Smaller copies | Of 27 bytes, a timestamp of whole seconds takes 5.3, and the position 2.4. Scaling the first would spare a tenth, and needs a new stored form |
| One copy by country and then brand | The reader finds looked-up keys only in front, and a brand's 24 pieces would go to all workers |
| A key for a constant test such as `status <> 'cancelled'`, so that counts of orders add up | It would spare up to 1 ms, and needs new rules in steps. Sets of orders serve those tiles for 220 MB, and the search takes them |

We first blamed the summaries' matching rules for the 35% that derived files serve. But 54% of the queries are a seller's, which the table's own order serves in under 1 ms.

## What is left

- A brand's year with a filter reads the table for the older rows, at 60 to 100 ms. No summary of it is small, and the budget has no room for a whole copy.
- Filters are still taken to pass an even share, though a country's users mostly ask for the largest ones.
- While the pool fills, in the first four minutes, each choice may still add a summary that spares 1 to 2%.
- The chain's top products grow with the table, and nothing here changes that.
