# Summaries at a hundred times the rows

## The problem

At 200 million lines under writes, the portal's mean query cost its worker 7.3 and 9.5 ms in two runs. The target has 100 times
the rows on 21 times the cores. There, a chain's tile that falls back to rows costs about 20 s, so eight a second fill the cluster.
Reading the code for that size showed four cliffs. **Nothing here was run on more than 200 million lines,** and the machine's load
was 60 to 90 on 32 cores.

| Cliff | At | Now |
|---|---|---|
| Each file was compared with those whose counted values overlap, up to 134 million rows | 2 billion: no distinct count served | One `GROUP BY` for each slice of the value range, and afterwards a search for each new file's values |
| A part had 8 million rows | 20 billion: 2,500 parts, and a cell for every 4 rows by product | A 64th of the table, with at most 16 million cells |
| A changed product voided every part by its class | Building takes longer than the pause between changes | Only the cells that have its rows are outdated |
| A correction had a part built from all its rows | Grows with the parts | Its cells are kept outside the region |

## Moved members

A cell without a row of a moved product still holds, so those rows are treated like deleted ones: their stores make a region. That
needs to know which products moved since the build.

| Option | Verdict |
|---|---|
| Store the mapping, as copies do | Not built: 9 MB for each version of 3 million products, to read and compare |
| Subtract the product's rows from its old class | Not built: it fails for extremes, distinct counts and emptied groups |
| The old class as a region | Not built: a 16th of all rows, scattered |
| An invertible digest of 96 slots | Chosen. It takes 2.3 kB and tells about 30 moved members. Being linear, it is computed anew only for changed rows |

At 200 million lines this gains little: by arithmetic, a usual product is sold in half of a part's stores, so the parts are still
built again. A summary without the store has no region for it either, and waits for its changed classes.

## Look-ups

Filters in the store would have needed a new kind of file, builder and reader. A summary by the key already is a sorted list of its
values for many files, and its extremes also tell the store. It costs a probe's round trip, and 86 MB for receipts or 53 for customers,
beside a table of 6,840. One cold look-up of a customer over the whole table read 64 MB from the store in 66 ms of CPU. Another, without
the index, read 250 MB in 562 ms. **Warm, it showed no gain:** 2.3 ms for a receipt against 3.0, and 19 against 24 to 33 in the mix.
There a receipt probably pays for converting a row group's twelve columns. A customer who visits several stores has wide extremes.

## Each change by itself

| Change | Before | After |
|---|---|---|
| A scattered region is tested in one pass; a chain's products for three weeks, in turns, median ms | 44, 34, 39 | 18, 16, 25 |
| Customers as a summary's key, in the mix: the chain's tile, and an area's | 213 to 256; 37 to 43 | 79; 12 |
| A refresh names 6,000 members in one text, not as constants: first planning, ms | 38 | 3 |
| One form for all integer widths, since plans for summaries read wider types | Not measured alone | |
| Sets of up to 16 values travel without a Rice code | Not measured alone | |

Bitmaps in cells were not built. A week has a tenth of the customers, so sorted keys are nearly as small, and need no new measure.

With all of these but the first, and the new set-up, the mean query cost its worker 4.6 ms in one run, by the last 10,000 statements
after two minutes from a cold cache. With upkeep and warming it was 7.6 over the second minute. So the goal of 4 is missed. Ad hoc queries
made 1.0 ms of it, against 2.0 and 3.8 before, which is partly chance: a sample has about a hundred.

**A second run, of a later commit and another seed, gave 7.0 ms,** or 9.9 with upkeep, and 547 queries a second against the first's 833.
Its 24 checked answers agreed. Tiles that read rows cost about twice as much in it, such as an area's products at 73 ms against 33.
Whether the crowded machine or another change did that is not known.

## Wrong guesses, and what is left

- We took ad hoc queries for slow kernels. Two thirds of their cost in one run was one shape, with a group for each customer. Its profile
  is flat, at about 350 ns a group.
- Of the worker in the mix, 8% converts columns, 5% waits for the allocator's free lists, and 4% for the lock of the scan queue.
- An area's products still read rows, at 0.4 ms of the mean. That does not grow with the table.
- Each coordinator compared the files anew when it started. [Parts now store that](two-billion-lines-again.md#proofs-in-the-parts).
- Masked scans, time zones and the fixed cost of a fragment were left as they were.
