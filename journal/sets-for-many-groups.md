# Sets for many groups, and plans that survive their estimates

## The problem

On a retail portal of 200 million lines, 1% of the queries took 74% of the workers' CPU, and most of those were distinct counts
in many groups. Past 10,000 groups, a warehouse of several workers sent no sets. It grouped by the counted column too, which
hardly shrinks anything, or shuffled the plain rows, with their texts.

`bench record` at 10 to 15 million lines does not show this: it has nine stores, and its ad hoc queries took 5% of the CPU. So
I made 40 days at the full size's density (16 million lines, 120 stores, 50,000 products), and asked its shapes about four weeks,
which are 11 million lines. On `tools`, the small run did point at the dear shapes: joins of two facts for a brand, and analysts.

All figures are milliseconds of CPU a query, for eight workers and the coordinator together, with reuse and derived files off.
They are medians of three to nine runs, with the range in brackets where it matters. Old and new clusters ran side by side on
four cores and were asked in turn, and their answers were compared. The machine's load was two to three times its cores, so
differences under a fifth mean little.

## The roofline

Scanning those lines and summing them into a few groups takes 21 ms, and 42 with one bitmap of baskets. Beyond that:

| Kind | The least that it needs | Estimate | Reached |
|---|---|--:|--:|
| 120 stores in 50,000 groups | 2 ns a row for a bit and a sum, and 100 ns for each of 350,000 groups sent | 80 | 160 |
| A million customers in 38,000 groups | 10 ns a pair to sort, code and unite, and the groups | 130 | 480 |
| Plain rows by customer | 25 ns for each of 4.7 million rows | 140 | 480 to 530 |

The profiles of all three are now flat. The kernel takes a fifth of the last, and no function of ours over 11%.

## What was changed

**Sets and lists for any number of groups.** A shuffle divides the groups, so only one group's bitmaps must fit a worker. The
second column also has an estimate that knows that a product decides its brand and category; I did not measure that apart.
The third adds two things. A Rice code costs about 250 ns however short it is, so small sets are now bitmaps or plain lists.
And the blocks of quantiles' lists are prefetched.

| Query | 0.4.0 | Sets | Cheap small sets | MB shuffled |
|---|--:|--:|--:|--:|
| Sales, stores and promoting stores by product name | 4,026 (3,737-4,301) | 396 | 258 (251-314) | 275 to 12 |
| Sales and stores by product | 565 (470-642) | 223 | 160 (144-162) | 56 to 7 |
| Days and stores by product | 508 (487-524) | 357 | 188 (181-209) | 45 to 11 |
| Baskets and customers by product name | 4,073 (3,733-4,153) | 998 | 883 (861-916) | 300 to 62 |
| Customers by brand and till | 1,989 (1,845-2,002) | 514 | 481 (478-487) | 149 to 22 |
| Customers by brand and category | 2,077 (1,753-2,174) | 303 | 264 (262-350) | 117 to 16 |
| Products by brand and area | 974 (913-1,121) | 338 | 349 (331-358) | 55 to 15 |
| A median by brand and till | 1,381 (1,252-1,400) | 849 | 637 (620-735) | 113 to 64 |

The shorter forms cost up to a third more bytes than Rice codes did.

| Other change | Query | Before | After |
|---|---|--:|--:|
| Hashed sets are written straight from the kernels' numbers | Receipts, a text, by department | 2,547 (2,331-2,862) | 1,690 (1,445-1,751) |
| Rows are grouped before a join on ranges | Each day's customers of the last week, 90 days of `tools` | 20,097, one run | 256 (240-259) |
| A filtering look-up goes before a left join of facts | Cube's multiplied measures, for a brand | 245 (230-256) | 72 (69-77) |
| A semi join's integer keys are broadcast sooner | Baskets with a category, by brand | 365 (364-390) | 137 (122-145) |
| A thousand parts of sets in all, not 20,000 (beside 0.4.0) | Customers by category and area | 364 (352-365) | 254 (244-258) |
| `<>` joins no two tables that equal keys connect | TPC-DS 19 | 773 | 18 |
| A calendar counts only within the facts' range | TPC-DS 51, 97, 78 | 1,245, 405, 1,233 | 698, 251, 1,097 |
| A filtered column has only the filter's values | TPC-DS 31 and 72 | 194, 178 | 48, 129 |

A difference of two `timestamptz` values also no longer uses a calendar in UTC. That was over half of the profile of an analyst's
query of `tools`; I did not time it again.

The join on ranges was measured before the kernels could run such joins themselves, so its gain over them is smaller.

A gathered aggregate that proves 32 times its estimate, and over 32 MB, starts the statement again with a shuffle. It could have
waited for each stage's size instead, but then independent stages would no longer run side by side. I tested that it happens and
is right, and did not time it.

## What it costs elsewhere

At scale 2, the 99 queries of TPC-DS took 19.0 s before and 18.5 s after, with the same answers; noise hid the rest. The 22 whose
plans changed took 6.5 s and 4.9 s. With true estimates, queries 4, 65, 74 and 89 now shuffle what the coordinator used to merge,
which takes 20% to 50% more CPU at that scale. TPC-H at scale 1 had a geometric mean of 0.97. Only its query 16 changed, from 94 to 21.

With reuse on and a new constant in each run, six of these queries took 11.4 s before and 2.5 s after. The sum of the processes'
peak memory fell from 3.1 to 1.8 GB. On one worker, they took 1.0 s and 0.8 s, and only the semi join changed. So eight workers
still take three times the CPU of one here, since each of them makes and sends every group.

## What failed

I expected sets to halve the retail portal's own ad hoc queries. In a sample of 40 they changed nothing (5.4 s and 5.7 s, in
one run whose count took in some unrelated processes), since few have over 10,000 groups. That was before the change to semi joins.
Over half of that sample's CPU is one shape, the baskets of each of a million customers, and three designs for it lost:

| Design | Gain | Why it is not kept |
|---|---|---|
| Sets, though each has one or two values | 559 to 543, one run | A set costs as much as the four rows that it replaces |
| Uniting only neighbouring rows before the shuffle (commit 2e0ce1bf) | 803 to 448, and 331 to 340 with a stricter filter | Without runs, 647 became 1,340, and the planner cannot tell which it will be |
| Hashing only the first row of a run (commit b6a9c385) | 6% over six queries | It does not repay 45 lines in every grouping |

The second would win if a partial sum cost no more to shuffle than a plain value, since it could then always be used.

Using the files' order to spare a merge would gain little here. Customers by store and day, which that order separates, take
about 100 ms, and the scan is most of that. A text that is counted in several groups still travels once for each of them.
