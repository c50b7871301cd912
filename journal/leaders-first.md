# A top-N over many groups sends only its leaders

## The problem

"Top products" and "top listings" rank 20,000 to 400,000 groups by a sum, and show 25. Every worker made all its groups, looked
up their names, and sent them through a shuffle. Making a group costs 4 to 15 ns a row, and sending one about 80 ns. A worker
has few rows for each group, so most of the CPU went into groups that lost. These tiles took 16 to 25% of the portals' CPU.

## Options

| Option | What it would do | Verdict |
|---|---|---|
| Cheaper states in the shuffle | About 20% of top products, by the profile | Not built |
| Lists of leaders with bounds, then the candidates alone | Sends hundreds of groups in place of all | Built |
| The same, but workers keep their tallies for the second question | No second scan | Not built: a tally would have to outlive its batch, and survive stealing and losses |
| A bitmap of the keys that a worker has | Tells "absent" from "left out", so fewer second scans | Not built: it suits only integer keys |
| Candidates from an earlier query | One pass for repeated tiles | Not built: reuse and summaries serve those |

## The design

Each batch is cut to its best 400 groups, or six for each winner. It also says between which bounds the values of the others lie.
The coordinator adds the lists up. That gives each listed group a floor and a ceiling, and one ceiling for all unlisted groups.
The Nth best floor is the *bar*.

| What the lists show | What follows |
|---|---|
| An unlisted group could reach the bar | The old plan runs, and the first scan was in vain |
| Every group that could reach it is in all cut lists | Their rows are merged. One scan |
| Some list lacks such a group | A second scan, filtered by the candidates' values of one key |

A list is an ordinary batch, so stealing, repeats and losses need nothing new. Negative values, NULL sums and ties only widen the
bounds. Sums of doubles within a billionth count as ties. Distinct counts and quantiles are left out of the first scan, and made
only for the candidates.

The planner compares these costs. They were read from profiles on a loaded machine, so they are good to a factor of two.

| Work | ns |
|---|--:|
| A group that is shuffled and merged | 80 |
| A listed group, mostly on the coordinator | 250 |
| A byte of a set or a list of values | 12 |
| A second scan: a row in its files | 0.3 |
| A row that passes the query's own filters there | 1.5 |
| A row that is grouped for the ranking alone | 4 |
| Asking a worker once more | 700,000 |

A worker with few groups sends them all, up to 16,000, if that costs less than half a second scan. Such a worker is the likeliest
to lack a candidate, and only a whole list proves that it has none of its rows.

## Results

Milliseconds of the workers' CPU for one query. Eight workers shared four cores, on a machine with a load of 90 to 190. The old and
new binaries ran in turns, without reuse or derived files, and their answers were compared. Each figure is the lower middle of
three to five runs. The tables had the daily density of 200 million lines, but only 6 to 7 million rows.

| Tile | Scope | Before | After |
|---|---|--:|--:|
| Top listings | The company | 600 | 134 |
| | A vertical | 212, 177 | 41, 32 |
| | A country | 288, 73, 48 | 70, 33, 45 |
| | A warehouse, the worst case, before small lists went whole | 15 | 28 |
| | 16 queries of these scopes | 1,567 | 475 |
| | The coordinator, for those | 111 | 73 |
| Top products | An area | 70, 29, 21 | 13, 11, 10 |
| | The chain | 72, 44 | 36, 23 |
| | All queries of that sample | 288 | 136 |

## Against the roofline

The limit for two sums by a key is about 1.3 ns a row. At 100 million lines, the company's top listings take 15 ns a row for three
weeks, and a country's take 32 ns a row for ten months, with both scans. Those have 400,000 groups, which no core's cache holds.
In their profile, gathering the columns takes 16%, the array from a key to its group 25%, and the sums 7%. Prefetching in that
array from 512 KB on, and not only from 2 MB, gained nothing: 674 against 698 ms for five queries. Numbering the
groups by their keys, without that array, gained 7% on ten queries, which is within the noise. Neither was kept.

## Wrong guesses

- One scan was expected to be the rule. The marketplace's files are divided by seller, so most workers have no row of a given
  listing, and a cut list cannot say so. It nearly always needs the second scan, which costs about a fifth of the first.
- Lists for distinct counts of few groups lost: 108 became 170 ms, and 23 became 49. The candidates had most of the rows. Lists
  now need 20 groups for each winner.
- Sixteen listed groups for each winner proved more, but cost the coordinator more than they spared.

## The first rows of a table

"Latest items" is a top-N of rows. It sieved each row group before it looked at the bar, and took the oldest files first. Now a row
group's statistics are compared with the bar before any column is read, and a descending top-N takes the last files first. Sixteen
such tiles at 100 million lines went from 265 to 209 ms. There, most windows give a worker only one file. Within a file, row groups
still come oldest first.
