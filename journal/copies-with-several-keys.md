# Copies with several keys, and more distinct counts

This follows [the choice by one price](choice-by-price.md). All figures are the workers' CPU on 200 million lines, with eight workers, reuse off and no writes.
One program replayed the same queries on each layout. **The machine was crowded, the layouts were not run alternately, and the caches of 8 GB were too small.**
A replay of `marketplace` still fetched 250 to 550 MB from the store. So only large differences mean anything.

## The problem

`marketplace` has six kinds of user, and the table's order serves one. Its copies took 15 to 23 bytes of a row's 38, and the budget is 19. So the brands had the latest half,
warehouses and countries an eighth each, and verticals nothing.

The model also had the wrong costs. It took a row that fails a filter for 1 and one that passes for 6.

| Scan of the table | Rows that pass | ns for each row that it spans |
|---|--:|--:|
| A brand | 0.05% | 0.8 to 1.1 |
| A warehouse | 1.5% | 3.2 to 3.8 |
| A vertical or a country | 5 to 8% | 3.0 to 3.4 |
| The company, with plain sums | 50% | 2.0 to 2.4 |

A few scattered rows in a hundred already touch most cache lines of each column. So the model spent its budget on the company, and too little on the others.

## Several keys

A copy that is sorted by vertical, country and warehouse has a vertical in one piece, and a country or a warehouse in at most twelve. The stored form needed no change.
Attributes that are looked up by one column already made one class. Workers already skip by the zones of any column, so the reader only had to offer a copy for a later key.
The search extends an order by a key if that spares a tenth more than either part, up to three keys.

| Layout of `marketplace` | Served | ms a query | Sellers' part of that, which shows the noise |
|---|--:|--:|--:|
| As settled, with some of its summaries still being built | 30% | 15.8 | 0.83 |
| Quarters by (vertical, brand) and by (country, warehouse), with the old costs | 43% | 10.4, 10.9 | 0.78 |
| Quarters by brand and by (vertical, country, warehouse), with the new costs | 42% | 14.8, 13.4 | 0.98 |

The first row lacks summaries that the others have, so the gain is not all the copies'. **The new costs show no gain on this portal.** The last row's extra is about its noise.
They stay because they match what single scans take. With its own files in the caches, a warehouse's tile took 12 ms as a third key, and 14 as a second.

## The roofline

No layout was declared by hand, since a declaration cannot name the latest quarter. This is an estimate from the second layout's 10.9 ms.

| Part | ms | What would remove it |
|---|--:|---|
| Windows that reach back before the copies | About 4 | Two halves, which need 5.5 GB where the budget has 3.9 |
| The company and ad hoc queries | 2.1 | Quicker kernels, since most need single rows |
| One buyer and one order | 1.2 | An index that lists a buyer's sellers, for about 0.5 GB more |
| Sellers, and rows that the copies give | About 3.6 | Quicker kernels and larger caches |

Each further gigabyte buys 1 to 1.6 ms, whether it goes to older rows, more columns or an index. **So the budget binds, and no choice within it comes near 4 ms.**
Smaller columns would help most. A timestamp of whole seconds takes 5.2 bytes in Parquet, and is a sixth of a copy.

The summary of 63 million cells is the index of buyers, which has a cell for each buyer and piece. It was guessed at an eighth of its size, and is now guessed at three quarters.

## Distinct counts on another retail portal

Nine tiles were written for the data of `retail`, after the description of a portal that Varve is not tuned on. They count receipts by a text, stores by product, and customers.
On the layout that was chosen for the usual tiles they took 80 ms a query. The choice then missed two kinds.

- **Stores by product.** A set's cost was its members, and a product's week has up to 120 stores. But those are two words of a bitmap. The model and the reader now count words.
- **Receipts by department.** Counts were added under a group by a looked-up column only if that was fixed, since its NULL may come from several classes: an unlisted product,
  an unlisted category, or a stored NULL. A probe of the dimensions now shows that only the first is possible. Outer joins must test only keys, or a failed test makes a NULL too.
  This serves texts and UUIDs, which have no sets. A column with stored NULLs, such as that portal's brand, is still not served.

From an empty pool, Varve then chose six summaries in a minute and had built them after four. The same 600 queries took **40 ms**, and 26 answers were compared with those from rows, and agreed.
Receipts by department fell from 246 ms to 7, and the product table from 77 to 49. Most of the rest of the gain is from summaries that the old choice also finds.
Finding the spreads of the text took 30 to 108 CPU-seconds for each summary, and was the slowest part.

**Two queries took 22 of the 40 ms.** They count the chain's receipts of a year for two channels. A summary of 58,000 cells lacked only that key, since too few samples had asked for it with that tile.
Users set any filter on any tile, so a summary of up to a cell for every hundred rows now takes the keys of the usual filters where that costs little. A second run from an empty pool then gave **23 ms**, with that key.
Its samples differed too, and it did not choose the stores by product, so one run shows no more than that the key was found. The effect on `retail` and `marketplace` was not timed.

What is left there is an area's or the chain's products with their stores, and the chain's customers from sets in cells that are too fine, at over 1 s for a year.

## Twenty billion lines

The sample is then a thousandth of a piece. A simulation with the skews of `retail` gave these estimates over the truth, from 300,000 rows.

| Keys | 2 billion lines | 20 billion |
|---|--:|--:|
| Day and store, with up to three more | 0.70 to 1.00 | 0.87 to 1.00 |
| Product | 1.28 | 9.8 |
| Product, channel and promotion | 1.26 | 5.3 |

The last would have been refused as too large, and the chain's top products would have read rows. A looked-up table now bounds the classes of its key, and the product of
the keys' bounds then bounds the cells. A key with millions of values and no dimension still has that error.

## Choosing sooner

Weighings took up to 22 s, since each new key drew the rows again and look-ups ran in turn. A draw now has the columns of all keys that any sample has asked for, and four look-ups run at once.
Samples come twice as fast at first, and a pool is adult at 1,000 or after 30 s. From an empty pool on a sorted table, the first adoption came after 33 s, where it had taken 66. Each is one run.

## What failed, and what was not built

- **Dearer scattered rows bought copies as mere insurance** against queries that might miss their summary. A test caught it. A copy must now beat the summaries on five samples.
- **A review found a wrong answer in the new counts.** A row policy that reads no column, such as one of `current_user` alone, hides a dimension's rows without being a condition
  of the plan. All classes then fall into the NULL group, while the probe reads the raw files. No table with a policy may now be joined.
- The reader first took any later key to be cheap. A declared copy that ends in a date would have been read whole for a filter on days. It now counts the pieces.
- The first design led with the vertical to serve brands too. A brand's short windows then cost about the same, but its copy fell from a half to a quarter.
- Months as a grain would spare about 0.15 ms on `marketplace`, and summaries' own orders little, since a summary that is worth having is small. Neither was built.
- Prices still ignore how often a table is written. A look-up now costs by its number of members.
