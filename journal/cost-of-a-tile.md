# What a tile costs its worker

## The problem

Once a table is sorted by week, store and date, a tile of the retail portal uses a few thousand rows of some row groups.
It still cost the worker 3 to 5 ms for one store, and 14 to 19 for an area of ten.

The table here has 14 of the 70 weeks of 200 million lines, sorted beforehand: the last seven, and the same seven a year
earlier. A store has 23,000 rows a week. A full table makes long windows up to seven times as dear. Reuse and derived
files are off. The machine was busy and drifted by a third, so each change got a temporary switch, and each query ran
with and without it in turns.

## Each change by itself

Milliseconds of the worker's CPU a query, in three rounds, with all other changes on.

| Change | Tiles | Without | With |
|---|---|---|---|
| Row groups that footers rule out are covered in bulk | One store | 2.53, 2.49, 2.42 | 1.80, 1.77, 1.80 |
| A key from a chain of joins is one look-up | By product, brand or category | 4.43, 4.53, 5.14 | 3.16, 3.22, 3.83 |
| A `CASE` is decided once for a row group | Against last year | 8.54, 8.05, 9.04 | 6.02, 5.06, 6.02 |
| A distinct count drops repeats of a neighbour | Counts of baskets | 4.77, 4.74, 5.52 | 4.21, 4.15, 4.86 |
| Close rows are gathered by permuting a vector | Totals | 4.01, 4.00, 3.55 | 3.76, 3.50, 3.52 |
| A plan describes only the columns that it reads | One store | 1.90, 1.92, 1.71 | 1.85, 1.69, 1.62 |
| Fragments take over connections | One store | 1.42, 1.89, 1.51 | 1.39, 1.82, 1.44 |
| A filter that statistics prove reads nothing | One store | 1.50, 1.74, 1.73 | 1.51, 1.71, 1.77 |
| **All of them** | One store | 2.93, 2.74, 2.44 | 1.67, 1.68, 1.45 |
| | One area | 13.24, 12.81, 13.81 | 9.06, 8.60, 9.08 |

The last single change gains nothing when warm. It stays because a cold scan no longer fetches that column.

## Cliffs

These are single comparisons.

- **`ROLLUP` was never unfused,** as we had guessed: workers already sum the finest groups. But DuckDB prunes no column
  below grouping sets, so a view's 42 columns were all fetched, and no copy or summary could have served. One line mends it.
- **A receipt** fetched 12 columns of each of its week's 20 row groups, since all their bounds enclose its number. Now the
  other columns wait for the key: 1.0 ms instead of 2.6. Cold, that adds a round trip. A sparse key with few values would
  lose all reading ahead, so a small dictionary turns the rule off.
- **A time zone** is asked for the two ends of each hour, not for each row. Over 38 million rows, months of
  `ts::timestamptz AT TIME ZONE 'UTC'` take 43 ms in UTC and 164 in New York, and `ts > timestamptz` there 84 ms for the
  plain form's 25. So outside UTC it still misses twice the plain form.
- **Regions of summaries** listed each row of a whole row group, which was 15% of a worker under writes. They now mark
  bits, and only in the zones that the scan reads.

## The roofline

A plain sum of two columns takes 0.9 ns a row here, where memory would allow 0.4. A store's mean tile spans an estimated
150,000 rows, so about 0.15 ms at that rate. Of its 1.7 ms, a third now goes to rows, a quarter to finding them, a tenth to
sorting and sending distinct values, a sixth to opening and closing the fragment, and the rest to messages and threads.

## What failed or was left

| Option | Verdict |
|---|---|
| A path in 64 bits for a `numeric` quotient | No gain: 3.5 s, then 3.6, for a float's 0.2. It is one chain of dependent steps, with three divisions. Passes over a whole batch were not tried |
| Loading eight groups' addresses before adding to them | 0 to 12% in a small program, so not built |
| A memo from key to group in each run | Not built. Each run would fill it anew, where a kept array costs a small query nothing |
| Keeping opened fragments by template | Not built. Key sets and swapped files make plans differ by more than constants, and opening is down to 12% |
| Pruning row groups on the coordinator | Not built. It lacks their statistics. Its ledger still counts every one |
