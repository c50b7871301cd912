# Joined tables without cliffs

## Problem

A dimension of over 4.19 million rows was shuffled into DuckDB's join with the facts. With 6 million customers, a week's
sales by segment took 1,550 ms of a worker's CPU, where the same by region took 26. Raising the limit would not have been
enough:

- The planner looked up the side that *this query* reads less of. Three days of sales are fewer than the customers, so it
  would have indexed the sales, anew for each window.
- One thread encoded the table from 64-bit values, and each waiting query did so again.
- A hashed key took about 80 bytes a row, and a text key was hashed for each dictionary entry in each query.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Which side is looked up | The one whose whole tables are smaller, if an estimate of its bytes fits the smallest worker | A limit on rows, which suits no memory size; or trying and falling back, where every worker spills the whole side |
| Dense keys in another order, as after an `UPDATE` | The columns are laid out by key, gaps and all, and the key is not stored | An array from key to row: a second dependent cache miss for each fact, and 8 bytes a row |
| Other keys | Slots of a hash and a row, checked against the table's own column. If two keys share a hash, it is made again with another seed, so a probe has one candidate | The groups' table, which copies each key |
| A text key of the facts | The row of each dictionary entry, kept by file, row group and index | A row for each fact, which reordering and slices would break |
| A filter of a large dimension | A kept bitmap for each of up to 32 codes, else lists of rows | Filtering after the look-up, which suits few facts, but needs a second mode in every kind of join. Not built |
| A chain of joins | Remembered by the first table's row, for one run | A joined copy, to be made for each query on each worker |

## Testing keys against a set

31 million skewed 32-bit keys, of which a fortieth of the values pass, in a program of its own. Least ns a row of five
passes, on quieter cores and then on overloaded ones:

| Loop | 100,000 keys | 6 million | 20 million |
|---|--:|--:|--:|
| A range test: the floor that memory sets | 0.25, 0.57 | 0.19, 0.66 | 0.20, 0.61 |
| Gather from a bitmap, AVX-512 | 0.46, 0.95 | 0.66, 1.18 | 0.77, 1.53 |
| The same, AVX2 | 0.49, 0.98 | 0.82, 1.39 | 0.87, 1.38 |
| Scalar loads of a byte for each key | 0.49, 0.82 | 1.76, 8.6 | 9.4, 13.5 |
| The same without prefetching the keys | 0.99, 1.87 | 2.09, 8.2 | 10.6, 14.4 |
| Scalar tests of a bit | 0.57, 0.84 | 1.18, 1.62 | 2.06, 2.45 |

Bytes were expected to win clearly, and only tie on this processor. They are used up to 262,144 keys all the same, since
they do not depend on a fast gather instruction, which many processors lack; that was not measured. Up to 8,192 keys the
bitmap stays in AVX-512 registers, and 1-byte codes use byte shuffles everywhere.

## Gains

One worker; the last 70 days of `bench/wide` at 500,000 sales a day with 6 million customers, and 14 million trips. Least
ms of the worker's CPU for a query, reuse off, every answer equal. The machine was three times overloaded, and the same
build moved by up to 1.8 times between runs. "After" is "Look up dimensions of any size that fits", and also has the
cache's reordered row groups, which "before" lacks. No change was measured with all others off, so each is shown by a shape
that it dominates.

| Change | Shape | Before, two runs | After |
|---|---|--:|--:|
| No cliff | `segments` | 2,040; 1,550 | 34 |
| That, and the index of values | `top_cities` | 667; 378 | 51 |
| Kept rows of a dictionary's entries | `campaign_media` | 134; 74 | 49; 25 |
| | `poorly_rated_drivers` | 428; 274 | 17 |
| | `weekly_by_market` | 305; 249 | 168 |
| Bytes instead of gathers | `top_stores` | 79; 66 | 75 |
| Consecutive rows are widened, not gathered | `region_by_channel` | 35; 26 | 30 |
| The smaller hash table | `campaign_search` | 193; 161 | 162 |

The last three gained nothing that shows. `top_brands` went from 34 to 58 in its one run, with a profile of waking threads
and planning row groups' reads; that was not followed up.

These came later, from the profiles, and were not measured: waking a worker's threads one after another (the operating
system had 35-39% of the two smallest shapes), following a chain of joins once, and hashing no NULL keys (37% of
`campaign_search` was hashing, and 88% of its keys are NULL).

Keeping opened fragments by shape was not built. All of DuckDB's code, which includes reading the plan, was 9% of those
smallest shapes; planning each row group's reads took more.

## Roofline

A core reads 7 GB/s on the overloaded machine, by the range test above. A column costs the cache lines that its selected
rows touch. A look-up in a table larger than the core's cache is taken at 0.5 ns more for a bitmap, as above, and at 3 ns,
a guess, for other arrays and for a group's cell. These are the heaviest shapes at that commit, but for `top_brands`,
and before grouping was redesigned.

| Shape | Rows, millions | For each row | Roofline, ms | Measured, ms | Times |
|---|--:|---|--:|--:|--:|
| `best_customers` | 1.5 | 8 bytes, a group's cell | 6 | 894 | 150 |
| `best_sellers` | 3.5 | 8 bytes, a group's cell | 15 | 651 | 45 |
| `top_searches` | 3.5 | 2 bytes, a group's cell | 12 | 277 (before) | 24 |
| `top_stores` | 30 | 4 bytes, and 2.4 for the selected fortieth | 27 | 75 | 2.7 |
| `top_cities` | 7 | 4 bytes and a bit; 3.5 bytes and a city for the selected eighth | 14 | 51 | 3.7 |

None is within twice. The first three spent their time on groups, not joins. In `top_stores` the sieve is 39% of the time
and within 1.7 times its floor; the rest is gathers from cold lines, runs, and fixed costs of 26 threads. Only fewer bytes
would halve it: rows sorted by the product's category, or 17-bit codes.
