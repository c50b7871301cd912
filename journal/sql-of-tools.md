# The SQL that BI tools write

## The problem

On the `tools` portal at 10 million lines, with three workers and writes on, 0.4.0 refused one shape of 36. Two thirds of the CPU went to
five shapes that make 6% of the queries, and none of Looker's queries had a kept plan. An earlier study of other BI traffic had found the
same kinds, and also that each `MERGE` voided the plans of queries over `SELECT *`.

## What each change gained

These are milliseconds of CPU a query, over ten queries of each shape without reuse, writes or derived files. The two programs ran
alternately, three times each, on a crowded machine, and their answers agreed. Each row is the shape that one change is for.

| Change | Shape | Role | Before | After |
|---|---|---|---|---|
| The clock is open in any spelling, and bound once | Looker's local days | Coordinator | 4.05 to 4.18 | 1.09 to 1.28 |
| Only the binding once | Metabase's histogram | Coordinator | 2.01 to 2.26 | 1.16 to 1.24 |
| Plans with `VALUES` are kept | Cube's rolling week | Coordinator | 5.88 to 6.18 | 2.69 to 2.74 |
| A zone from a column | Superset's heat map | Workers | 39 to 51 | 1.0 to 1.2 |
| Shifts are kept between queries | Cube's latest orders | Workers | 2.8 to 2.9 | 0.9 |
| A left join by a window of validity | dbt's dishes by plan | Workers | 33 to 34 | 1.4 to 1.5 |
| A bit for each key of a join | Cube's multiplied measures | Workers | 40 | 8.7 to 10.0 |
| A sieve for one UUID | Metabase's one order | Workers | 33 to 36 | 7.1 to 8.9 |

The workers' time for the histogram, which none of this should touch, also fell from 1.3 to 0.6 in those runs. The later program had other
changes too, and each cluster orders its own cache, so differences of under a millisecond in the workers' time prove little. Two changes
were measured once, before any other had landed. Joins by ranges took dbt's rolling distinct count from 50 to 6.9. Looker's symmetric sums
took 186 to be refused, and 79 to be answered.

Keeping plans under writes to unread columns, and summaries in other zones, have tests but no figures.

## The decisions

**The clock is a column while a condition is bound.** Making Looker's conditions open left 2.4 ms, since each was still parsed and bound
for every query. The obvious cure is to keep the bound `now()` and fold it later, but a function may read a foldable argument while it is
bound, and would keep that time for good. With a column in its place it cannot. Other clocks, such as `statement_timestamp()`, are open but
bound each time. A condition's reading of the clock used to count against the plan and the other conditions too, which is why a plan that
had gone out of date was refused for ten minutes.

**Estimates are not facts.** The search for a join order asked for the statistics of every column before unused ones were dropped, and a
plan rested on all that was asked. Trimming columns first would have missed `WITH` and unions. Forgetting the facts of columns that the final
plan lacks would be wrong where statistics had removed a whole scan. So a patch lets that search ask the table, which records nothing. A
`WITH` table that is inlined twice is a copy without its table, and still rests on all columns. The bounds of texts were recorded too, although
nothing used them, so a rising order number voided plans at each load.

**An open end becomes two comparisons.** Teaching the kernels DuckDB's general join would have left the general path trying all pairs, and
the placer without keys. `x < end OR end IS NULL` is not `x < coalesce(end, 'infinity')` where x is infinite or NULL, hence the second
comparison. It is done after the optimiser, which so sees nothing new.

**Ranges are cut into stretches.** Remembering the partners of each distinct value would serve days, but not raw times or prices. Sorted
ends serve all for one binary search. Their lists can grow with the square of the rows, so past 8 million entries the general path runs.

**Looker's hashes are dropped.** Arithmetic modulo 2^128 would have kept the hashing, and been silently wrong where a key has two values.
The sum now goes over distinct pairs of key and value, and is refused unless those are as many as the keys. PostgreSQL gives a meaningless
number of about 39 digits there.

**Other zones are cuts in hours.** Quarters of an hour would serve nearly every zone, for four times the cells, and would still be wrong where
clocks changed at 00:01, as in Newfoundland. Instead the shift of each hour is looked up, and an hour in which a local day begins is read as
rows, like one that a bound divides. That serves India for up to 64 days, and its hours not at all. A window in which the clocks change
in the middle of an hour reads rows.

The old shift of a constant zone went (110 lines), and one for any zone came (240).

## What is left

- `now()` outside a comparison with a column, or on its left, still keeps no plan. Nor does a join of two large tables that reads the clock.
- A join by a UUID alone still reads that whole column, at about 3 ns a row.
- `EXPLAIN` says `fused` also where DuckDB computes some expression inside the pass, or a worker falls back.
