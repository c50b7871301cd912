# Runs at full size on the way to 0.5.0

Most changes of this release were timed at 6 to 100 million lines on a crowded machine. These runs are on a quiet one, and they are the judge.
All use [the benchmark of record](benchmark-of-record.md), with two portals side by side on 32 cores. Every checked answer was right.

## Thirty million lines misled

With states but without placement groups, three alternating runs of 30 s gave these rates.

| | 24e0f495 | 8c4a6c9e |
|---|---|---|
| `retail` | 970, 933, 916 | 1,108, 1,109, 1,253 |
| `marketplace` | 902, 890, 846 | 1,103, 1,157, 1,305 |

That looked like a gain of a fifth to a third. At 200 million lines, the same states and the groups gained next to nothing, as the next table shows.

## Two hundred million lines

Each commit settled its own database once, and **the commits were not run alternately.** A run starts with empty caches, and measures its
seconds 60 to 90. It checks eight answers. The files of `retail` were in memory, and those of `marketplace` on a disk.

| | 24e0f495 | e42b18f6 | b1ab9857 |
|---|---|---|---|
| What it adds | | States, groups | The price of the choice, sets, small steps, leading groups, quicker builds, warming |
| `retail`, answers a second | 535 | 354, 537, 377, 387 | **1,134, 972, 1,032** |
| With reuse off, in the next 15 s | 451 | 614, 757, 708, 712 | 978, 935, 869 |
| CPU of workers + coordinator, ms | 18.2 + 3.2 | 18 to 29 + 3.2 to 4.0 | 7.4 to 8.7 + 2.1 to 2.6 |
| A correction, s | | 6.9 | 3.5 |
| Each minute of settling | 56 37 51 102 52 39 109 237 195 178 | 58 35 39 28 59 204 485 457 617 604 | 35 36 110 427 720 656 879 1,243 |
| `marketplace`, answers a second | 234 | 247, 265, 258, 246 | **309, 243, 274** |
| With reuse off | 131 | 254, 257, 286, 260 | 266, 277, 252 |
| CPU of workers + coordinator, ms | 42.4 + 7.8 | 38 to 41 + 5.9 to 6.5 | 26 to 34 + 11.8 to 14.5 |
| A correction, s | | 16.0 | 16.2 |
| Each minute of settling | 119 42 133 163 214 222 224 225 214 191 | 126 35 60 99 113 90 138 92 128 176 | 71 27 94 143 200 233 261 206 |
| Derived GB | 0.5 | 7.3 | 2.9 to 3.5 |

Half of the runs of e42b18f6 were of d06598be, which differs in nothing that the portals use. Two more fell to 236 and 269 on `retail`, and to 166 and 188
on `marketplace`, while the machine's host took about 90 s from its cores. That commit was still warming when it was measured, since its later loop without
reuse is the faster. So part of the gain of b1ab9857 on `retail` is quicker warming. The runs do not tell the changes' gains apart.

`tools` was run at 221945f3 alone: 294, 182 and 266 a second, with 35 to 59 ms of the workers and 2.9 to 3.6 of the coordinator. Its minutes of settling were 58, 134,
125, 285, 337 and 271. Three joins of two facts took about half of the queries' CPU.

## No rate held at b1ab9857

| Portal | Open loops of b1ab9857 |
|---|---|
| `retail` | At 826 a second, 628 queries were refused within 102 s, though the cores were idle for 21% of that time. No lower rate was tried |
| `marketplace` | The tiles' p99 was 1.8 s at 219 and at 178 a second, and 2.4 s at 137 |

## Where the time goes in b1ab9857

**The coordinator of `marketplace` became twice as dear, and that is the next bottleneck.** Queries account for 2.0 ms of its 12 to 15. At 137 a second it still
used 4.5 cores, so the work does not follow the queries. Corrections take 16 s, which is the whole wait for their steps. One summary has 63 million cells,
and was finished in the eighth minute. The guess is that steps, which now net their rows on the coordinator, run for that one and never end in time. It was not profiled.

| `retail` | Share of the queries' CPU | Workers' ms | `marketplace` | Share | Workers' ms |
|---|--:|--:|---|--:|--:|
| Ad hoc | 23.6% | 212 | Top listings | 18.2% | 24 |
| Top products | 12.1% | 11 | Headline | 9.3% | 16 |
| Totals | 10.2% | 3.6 | Ad hoc | 7.5% | 108 |
| Customers | 8.7% | 22 | One buyer, despite an index | 7.5% | 69 |
| Totals against last year | 8.0% | 6.7 | Monthly trend | 7.1% | 38 |

Derived files serve 79% of the queries of `retail`, and 35% of those of `marketplace`. The workers' CPU that belongs to no query fell from over half to about
a quarter on `retail`, and is still over 40% on `marketplace`.

## The first rates that held

The guess about the coordinator was wrong: [a ranking drew all facts there](steps-at-full-size.md). Each of these commits again settled once, on a machine of its
own, and **they were not run alternately.** Each run checked six answers.

| | 2e2816da | afbcb204 |
|---|---|---|
| What it adds | Cells by plain joins, upkeep first while settling | Exact cells in steps, copies with several keys, one session for a host's workers, proofs in the background |
| `retail`, answers a second | | 1,248, 1,003, 872 |
| Its open loops | | **936 held for 300 s,** with the cores 36% idle. 702 held for 120 s |
| `marketplace`, answers a second | 580, 587, 483 | 458, 414, 350 |
| CPU of workers + coordinator, ms | 17 to 21 + 2.4 to 2.7 | 21 to 27 + 3.7 to 4.7 |
| Each minute of settling | 34 41 147 395 325 380 404 381 | 73 28 67 307 434 435 446 |
| Its open loops | Not tried | **344 held for 300 s.** 290 failed within 104 s, with a p99 of 1.1 s |
| `tools`, answers a second | | 495, 516, 442 |

The host kept the machine's cores waiting for 134 s during the second run of afbcb204, and for 34 s during the third. That does not touch `tools`.

**`marketplace` may have become slower between the two commits.** Even the undisturbed run of the later one is below all three of the earlier, and its coordinator
is dearer. But the earlier had its files in memory and the later on a disk, the earlier had the machine to itself, and the later settled to a higher rate. Only alternating runs
can tell. Its derived files are 52% of the table, which is over the allowance of a half.

Two corrections were refused in each run of `tools`, and their errors were not kept. In a later run, the one refusal was a `40001` for the transaction that deletes from
two tables by UUIDs. Its keys lie within the bounds of every new file, and only a single statement catches up by itself. So beside a feed it can hardly ever commit.

`tools` on 24e0f495 failed to settle again, and its log was not kept.

## What failed

A run of a5d5a008 gave nothing, since its coordinators crashed while they settled. That commit had two classes named `HeldRows`, which c832dbf5 mended,
and the crash has not come back.
