# Cubes, and what reuse can give on real traffic

## The problem

On thousands of saved dashboards, a fifth of whose queries never repeat, reuse held a tenth of the rate that it had on
fifty. A file's partial aggregate served only the constants that it was made with. So new constants scanned everything, a
window's edges were scanned for each text, and so was every new file.

## The bound

If the repeated four fifths were free, the rate would be five times that with reuse off. By the traffic's own numbers,
computing each saved text once a day on each of two coordinators adds about half as much as the new fifth. Refreshing the
shapes of many groups after each load adds about as much again. So about 2.3 times the rate with reuse off is in reach
without sharing between coordinators, and 20 times the peer needs 9 times with reuse off.

## Options

| Option | Verdict |
|---|---|
| Partials on the workers, by row group | Lost before ([reuse.md](reuse.md)). Not tried again |
| Partials by day | Not built. It helps only a window's edges, and multiplies the rows of its inner files |
| Group by all filtered columns, and filter the groups | Built: a cube. It contains the partials by day |
| Lift only some conditions | Not built. For `top_stores` it needs a cube for each category, about 800 MB |
| Aggregate below the join, so that a changed dimension voids nothing | Not built. The groups become the product's key, 100,000 for each file and day, to save one scan a minute |

A cube is made by rewriting a [kept plan](kept-plans.md) after the split, so the optimiser has no part in it: the partial
aggregate gets more groups, and the conditions move above it. It evaluates expressions on rows that the query excludes, so
any error makes the query run as written, and the shape gives cubes up. So does an output of over 8 MB, since the estimate
of its size is rough. One query builds a cube's files while the others wait, for 300 ms at most each time.

## Figures

The wide benchmark's traffic was replayed by 16 clients in its own order, with its loads at their places, on 60 million
sales, one worker and two empty coordinators. The machine was about three times oversubscribed, so only CPU time is given.
One run each.

| The five shapes of few groups, from 2,000 queries/s; CPU seconds of workers + coordinators | Without cubes | With |
|---|--:|--:|
| The first 8 s of traffic | 23.5 + 9.5 | 29.2 + 12.1 |
| The next 8 s | 21.0 + 9.1 | 5.5 + 10.0 |

So cubes cost a quarter more at first, have paid after about 12 s, and then halve the CPU of those shapes. My guess had been
that they would also spare the coordinator, by sending no message. Filtering tens of thousands of groups costs it as much.

| All 14 shapes, the first 6 s at 1,000 queries/s; ms for a query | Workers | Coordinators |
|---|--:|--:|
| Reuse off (200 queries) | 191 | 49 |
| Reuse on | 23.5 | 7.5 |
| With cubes | 24.4 | 8.3 |
| And large partials kept only when asked for twice | 24.3 | 8.1 |

Neither shows in so short a run from empty. The last is meant for a full cache, as is the separate share of memory for
large partials, and both remain unproven. DuckDB took 566 ms of CPU for a query at that time. That is 17 times as much, but
compares CPU under noise, not rates. **No open loop was run that could show 20 times the peer's rate.** Half of the clients'
time went to three shapes of 100,000 groups or more, which no cube shrinks. These figures are from before such groups were
merged among the workers; a shuffled plan keeps no partials, so each of its refreshes scans again.

## When not to keep partials

Once a lone worker could finish a top ten by itself, gathering a megabyte of groups so as to keep them became the dear way:
the coordinator merges them again for every query, at about the cost of six scanned rows a byte, and most are never used.
The rule had been one byte for two rows. Now it is one for 24, and a plan that fails it is the one that reuse off would run,
with only its whole result kept. The same replay, the first 6 s at 600 queries a second, one run each on a loaded machine:

| ms of CPU a query | Workers | Coordinators |
|---|--:|--:|
| One byte for two rows | 12.3 | 4.8 |
| One for 24 | 10.3 | 2.5 |
| Reuse off | 21.3 | 3.1 |

Keeping partials only for a text that has come before would spare the first query its batch for each file. It was not tried.
