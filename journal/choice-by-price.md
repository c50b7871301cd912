# Choosing derived files by one price

This replaces the search and the estimates of [the earlier design](pace-of-the-choice.md).

## The problem

At 200 million lines, `marketplace` had 25 summaries of 0.5 GB in all, and they served 15% of its queries. The first choice took 31 to 56 s,
and the choice never came to rest. We listed each shape and scope by its CPU on 100 million lines, and asked why nothing served the dear ones.

| Portal | Share of the queries' CPU | Why |
|---|--:|---|
| `marketplace`: a warehouse, a country, a vertical or the company | 45% | Not chosen. Four optional filters and six scopes make hundreds of needs, and one in four was served |
| `marketplace`: a brand | 21% | The one copy took 43% of the table, and lacked the columns of half of the tiles |
| `retail`: the chain's customers | 10% | It needs [sets](sets-in-summaries.md) |
| `retail`: top products | 8% | Too dear. A store's cells by product and week are 54% of its rows |
| `tools` | About 65% | Not understood: rates, distinct UUIDs, two facts, and an order by its UUID |

Reading the code gave four causes.

- The price of bytes was a share of the whole cost, so 1% of the table had to spare 1% of the CPU. Small near twins filled all 24 places.
- Keys were taken to be independent, though a restaurant fixes its city and its currency.
- A row that passes a filter cost the same as one that fails it.
- Each key, and each pair of a counted column and a key, was sounded by a query of its own.

## What a row costs

These are the workers' ms for 26 weeks of `retail` at 100 million lines. Caches were warm, and each is the least of three runs.

| Scope | Rows that pass | Read from | Days | Totals, with baskets | Customers |
|---|--:|---|--:|--:|--:|
| A small supplier | 51,000 | The table | 21 | 26 | 24 |
| | | The copy | 0.4 | 0.5 | 0.7 |
| A store | 474,000 | The table | 1.0 | 2.0 | 2.5 |
| | | A summary | 0.2 | 0.1 | |
| The chain | 37,000,000 | The table | 43 | 150 | 199 |

So a row that fails takes 0.7 ns, and one that passes 1.2 to 6.5. The model has 1 and 6, or 9 with a distinct count.

Building a summary took about 6 s of CPU for 100 million rows, and 2.5 to 7.5 µs more for each cell. A summary with a cell for every twelfth row
cost ten times what a tiny one did, which its bytes alone do not show. So cells have a price of their own.

## Sizes from one sample

One query draws a 24th of a piece's rows, with a code for each key. Look-ups are applied in memory. The cells of any keys follow from how many combinations
occur once, twice and three times, by Fisher's gamma model. The same rows tell which key determines which, and so whether distinct counts add up.

| Rows drawn of 8 to 10 million | Estimate over truth, for 17 combinations of `retail` and `marketplace` |
|---|---|
| 100,000 | 0.74 to 2.38 |
| 300,000 | 0.79 to 1.38 |

The sample takes 2 to 4 s, and the search 1 to 4 s of CPU. With cold caches on overloaded cores, a whole choice took up to 21 s.

| Not built | Why |
|---|---|
| A tree of pairwise dependencies | It misses that a customer and a day together fix the channel. It survives as the quick guess that ranks the steps |
| A query for each finalist | Thousands of combinations are weighed |
| Storing the soundings | They are cheap now. The pool notes a choice that left nothing to build, and a restart does not repeat that |

## The search

It minimises the samples' cost plus each file's price for upkeep, bytes and building. What is built has paid the last, and that replaces several thresholds against flapping.
A summary grows by keys, and its measures follow from those. Each step's gain counts for 1.5 standard errors less, so one or two samples define no key.

| Step | What it gave, by the model |
|---|---|
| Greedy by gain less price | On `retail` the first pick had a cell for each basket, and the copy lost to 31 summaries |
| Bytes are dear in the first rounds, and prices are 2.5 times higher | The copy and 11 summaries, at a total of 3.06 million rows a query against 3.77 without the copy |
| A key that follows from another is left out of the estimate | The search fell from 7.1 to 3.3 s. Chance no longer prefers a product's name to its ID |
| A look-up costs by the share of rows that one moved member touches | The store mostly replaces its area |

## Copies of the latest rows

Summaries cannot solve `marketplace`. A day, a warehouse and the four filters leave 14% of the rows, and top listings needs single rows. Each scope wants a copy,
and one whole copy fills the budget. But most windows are recent, and a copy already serves file by file. So a copy may now have only the latest half, quarter or eighth.
Each sample notes how much of its scan lies there.

In one run on 100 million lines, Varve then chose the latest quarter by brand, and the latest eighth by country, vertical and warehouse. They took 43% of the table
together, as the one copy had, and were built within 80 s on three busy cores.

## The result

**The warm queries gain little. The gain is in size, in building and in rest.** One program replayed the same 1,500 queries of `marketplace` on both layouts,
one at a time and with reuse off. There were 100 million lines, eight workers on three cores, and hardly any writes. Each layout was chosen once.

| Layout | Copies | Summaries and indexes | Of the table's size | Served | Workers' ms a query, in two warm passes |
|---|--:|--:|--:|--:|---|
| The earlier search's | 1 whole | 18 | 60% | 21% | 7.06, 6.43 |
| This one's | 2 quarters | 8 | 50% | 35% | 5.94, 6.25 |

The new layout was chosen 59 s after the start, and built within three more minutes beside four clients. In that time one summary was added, and nothing was dropped.
Twelve answers were computed anew, and agreed. The two passes differ about as much as the layouts do, so the 10% is not sure.

Of the 6.25 ms, 2.7 are tiles of a vertical, a country or the company that read rows, led by top listings. One buyer's orders take 0.7 although an index serves them,
since the extremes of a buyer's sellers are far apart. The budget is full, so these need smaller copies or cheaper scans, and not a better search alone.

## What failed, and wrong guesses

- **We blamed the copy for a supplier's 8 ms.** The caches were cold. Warm, it is about 1 ms.
- **The first 300 samples chose summaries that were dropped as their builds ended.** A young pool with many kinds that occur only once now gets just its order.
- **One part of a copy held up the next choice for minutes,** since both had one thread.
- **Summaries look better in the samples than they are.** A copy of 12 columns won against that of 15, beside a summary for the suppliers' customers. Queries then read
  neither, since that summary's sets cost more than the rows, and the tile was 12% of the CPU. The model now has the reader's rule, and takes at least 12% of the queries to miss their summary.
- **In a table that is sorted by shop, all files end on one day,** so its latest eighth was all of it. Sizes now count the files that a copy would take.
- **A copy and its successor together took 94% of the table's size.** What retires now goes once the room is needed.

## What is left

- Costs are a model of rows. A shape that takes 100 ns a row on the general path counts no more than a plain sum. Measured CPU could correct that, but
  it is misleading in the first minutes, and unknown once a summary serves.
- Prices are shares of the traffic's least cost. They know neither the rate of queries nor how often this table is written.
- Filters are taken to pass an even share, though users of large suppliers are the busiest.
- Each summary is sorted by the table's order and then by its columns, whatever its filters are.
- No layout was declared by hand to measure the search against, and nothing here ran on more than 100 million lines.
- A copy's size is a guess until it is built, and only the next choice corrects an excess.
- With a full pool, each choice still changed one or two summaries of `retail`.
