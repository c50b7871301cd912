# Filters, expressions and look-ups of unseen queries

## Problem

On the third schema DuckDB took only 2.1 to 2.6 times Varve's CPU. A profile that gave each of the 40 queries the same time,
as a geometric mean does, was led by hashing the facts' keys (16%, with their comparison). No other cause had over 6%. To
find what those 40 had missed, 101 further queries were written, each with one kind of expression or plan that BI tools
generate: `bench.third_schema.varied` and `bench.second_schema.varied`. Of the first 100, 70 were under 3 times DuckDB and 23
were slower than it, one 50 times.

Figures are CPU ms of all processes: one worker of 4 threads, reuse off, the mean of three sets of constants, each the least
of two or three runs, and every answer checked. There are 50 million parcels and 18 million trips. The machine was two or
three times overloaded, and **an unchanged query moved by up to 1.8 times between runs**, so only larger gaps count. No change
was measured with all others off. Each is shown by queries that it dominates, between commit 9383f58 and "Sieve by a few
scattered keys without hashing", or a commit shortly before it; new grouping and cache orders arrived meanwhile.

## Look-ups

| Option | Outcome |
|---|---|
| A faster probe | Not built. 300,000 keys take 6 MB, and a miss of the cache costs 10 to 18 ns however it is prefetched |
| Divide keys by their common step | Not built. It would have served these shippers, whose IDs are multiples of a prime, and no real hashed ID |
| A dictionary for each row group's integer keys | Not built. It needs a second gather, and 40,000 entries for 120,000 rows |
| **Keep each row's partner**, by file, row group, order and index | `industry_weeks` 433 to 31, `density` 529 to 12, `net_by_industry` 313 to 41 |

[An earlier entry](joined-tables.md) turned the last down, since reordering and slices would break it. Naming the order and
making it only from a whole row group mends both. It costs 1 to 4 bytes a row of the workers' ninth of operator memory for
derived things, and is lost when the dimension changes. It is made once queries have wanted half the rows, so a table that
keeps changing, or a cache that thrashes, hashes at most three times what it did. That case was not measured.

## Expressions

| Change | Query | Before | After | DuckDB |
|---|---|--:|--:|--:|
| Differences, shifts and epochs of times | `date_difference` | 116 | 20 | 112 |
| The same for instants in UTC | `ride_minutes` | 835 | 23 | 3,160 |
| Rounding, `least`, `%`, and floats in the lanes | `chargeable_weight` | 188 | 28 | 210 |
| A day or hour is seen through a shift | `sunday_weeks` | 335 | 7 | 396 |
| Remember by several columns, and by a `CASE`'s branch | `joined_labels` | 404 | 18 | 187 |
| Remember by a rounded number | `price_bins` | 77 | 20 | 144 |
| Texts with one beginning are neighbours in a dictionary | `note_reasons` | 57 | 6 | 61 |
| `LIKE` and `ILIKE` as one search through the bytes | `damage_notes` | 110 | 16 | 103 |
| Sieves for doubles; for `OR` | `heavy_and_far`; `either_end` | 34; 30 | 11; 4 | 98; 29 |
| A filter tries one timestamp of each day | `formatted_month` | 661 | 17 | 617 |
| Compare with a few scattered keys | `some_shippers` | 56 | 9 | 45 |
| Group one row of a uniform batch, and sum columns in pairs | `hours_by_day`, fourth schema | 31 | 17 | 114 |

A class for each function would have been about forty. Instead a `Calculator` has a dozen steps that track bounds, and a
function is a line or two over those. A test compares each with DuckDB row by row, as text, on every instruction set. It found
one wrong guess: `epoch_ms` rounds down, neither to nearest nor to zero. DuckDB also adds up the seconds of a timestamp, an
instant and an interval in three ways, which the kernels copy so that the last bit agrees.

Keeping an expression's results for a dictionary across queries would have served every text function. It was not built,
since that is reuse, which these figures must not have.

## Plans

| Plan | Was | Is | Before | After | DuckDB |
|---|---|---|--:|--:|--:|
| A `WITH` table with two readers | Shuffled, all columns | Scanned by each | 7,599; 1,163 | 29; 14 | 321; 313 |
| A subquery on a dimension, under a filter | The facts shuffled, for their distinct keys | A look-up | 577; 382 | 11; 9 | 199; 125 |
| A subquery on the same table | The same | The table is scanned again | 744 | 49 | 497 |
| `dimension LEFT JOIN facts` | Both shuffled | An inner join, and every row padded | 270 | 15 | 132 |
| A join with four bands | DuckDB's nested loop | Each band in turn | 347 | 102 | 270 |
| `min` and `max` | Every file | Those that may hold them | 50 | 8 | 10 |

The first costs a repeat of dear expressions, so it is limited to 32 scans, and leaves out joins of large tables.

## Outcome

Geometric means of DuckDB's CPU over Varve's. For "after" the two alternated. For "before" DuckDB was timed earlier, under more
load, which flatters Varve: on 12 cores the third schema gave 2.1 that morning. These queries have now been tuned to.

| Queries | Before | After | Under 3 times |
|---|--:|--:|--:|
| Third schema | 3.4 | 8.9 | 4 of 40 |
| Its varied ones | 1.7 | 5.5 | 15 of 66 |
| Second schema | 3.7 | 6.0 | 8 of 30 |
| Its varied ones | 2.5 | 6.4 | 8 of 35 |
| TPC-DS at scale 1, not alternating | 1.8 | 2.5 | 55 of 98 |

## What stays slow

- **Fixed cost.** A query of one row group takes a worker 1.1 ms and a coordinator 1.5, or 3 to 9 if its plan is not kept. The
  worker's profile is flat: waking threads, and the allocator's misses of the cache, 5 to 10% each. Nothing was gained here.
- **DuckDB's own speed:** regular expressions, `trim`, logarithms, comparing two text columns, and a time zone for each row.
- **A named time zone** is remembered by the minute, since some zones have changed their offset at 00:01.
- **TPC-DS 16, 92 and 94** repeat a small table of facts as a join's side, and hash all of it for a few rows.
