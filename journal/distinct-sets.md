# Exact distinct counts on many workers

## Problem

Distinct customers by channel was the dearest query on 32 hosts, in CPU and on the links. Each thread sent its own sets, at
a byte or more for each value. Texts, several arguments and many groups had no sets that could be shuffled at all.

A worker's share of a channel is too sparse for a bitmap to be small, and nearly every value in it is new. So the least
that can move is about 7 bits for each value and worker, [18 MB a query](many-groups.md#rooflines).

## Options

The shape ran on 32 local workers of 2 threads, over 23 million rows and 10 million customers, on a loaded machine.

| Option | Outcome |
|---|---|
| Unite a worker's threads before it sends | Chosen, by [tallies](whole-scans.md) |
| Gaps in whole bytes | Replaced by a Rice code of 7.28 bits a value. With the line above, 33.0 MB became 19.5 |
| A scalar Rice coder | Replaced. It took 2.5 ns a value each way; in vectors, 1.3 to write and 2.2 to read |
| A bitmap for each group, 5 MB in all | Lost here: 5.4 ns a row to set bits beyond the cache, and 4 ns a word to list them. Kept where the bitmaps fit the cache or are dense |
| Sort (group, value) as one word of 32 bits | Chosen otherwise, at 3.6 ns a value. We had guessed that sorting must lose to a bitmap |
| Cut sets into parts by value, for any type and for several arguments | Chosen. Each part is counted by one worker, and the coordinator adds counts |

## Result

The workers' CPU for that query went from 658 ms to 438, of which 70 is the scan, measured within one minute. The
coordinator gets 1 kB. On one worker of 4 threads, in CPU ms:

| Shape | Before | After | DuckDB |
|---|--:|--:|--:|
| Two distinct counts and a sum | 214 | 43 | 1,322 |
| Distinct postcodes | 583 | 32 | 965 |
| Distinct depots for each shipper | 243 | 39 | |

The bytes are within a tenth of the bound, so only placing rows by customer would move much less. The CPU is still 16 ns a
row beyond the scan, about twice the sum of the loops above.
