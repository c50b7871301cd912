# The retail workload without source files

Twenty billion lines are about 640 GB of table files, so no client's disk holds their source. A basket's number decides
all about it, so workers and the oracle can each make the rows that they need. Each figure is from one run, on three
cores, with release 0.2.0.

## Filling

Each `INSERT` makes 600,000 consecutive baskets from one file of a table of numbers. They run side by side and commit in
turn, so the highest `basket_id` says where to resume. One `INSERT` over many files of numbers was not tried: it promises
no order.

| A file of numbers has | Files for 4 million lines |
|---|---|
| One number for each basket | Eight, of at most 18 MB. The guess was two, but each row group of numbers became a file |
| One for five baskets, in a single row group (chosen) | Two, of 87 and 40 MB |

The workers used 20 core-seconds, and the coordinators under one. At that pace, 20 billion lines take 27 core-hours.

## Checking

The oracle reads a query's days, store, area, customer or basket from its text. It tests the number of each basket that
arrived in those days or the 30 after, and makes lines only for those that pass. For 200 queries on 200,000 lines, it
agreed with DuckDB over the files.

| How the store is tested | Two of a store's tiles, with the keys of 20 billion lines |
|---|---|
| By a subquery on `stores` | 26 and 58 core-seconds |
| By constants, before the days (chosen) | 10 and 34 |

A supplier's or the chain's tile needs every line of its days: 3.7 billion at the median. The default `--check-lines` of
300 million admits 23% of suppliers' queries and 20% of the chain's, so their long windows are not computed anew.
