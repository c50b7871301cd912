# Sampling queries by their work

## The problem

Without set-up SQL, the retail portal served 459 of 700 queries a second after ten minutes. Its chain's queries are a twentieth of
the traffic and most of the cost, so a uniform sample had few of each. The choice fitted those few, and changed with the next ones.

In one run at 200 million lines on a crowded machine, with the order and the copy in place, 30 summaries were claimed after four
minutes, and 13 of them had only a first part. Some had odd keys, such as a supplier's name beside a brand. Several had a store's
area in place of the store, which one moved store outdates entirely.

## The changes

None was measured by itself.

| Before | Now |
|---|---|
| The sample was the first query after a pause | One of those during the pause, by chance in proportion to the rows that it would read without summaries. Its weight undoes the bias |
| A refused query was never sampled | It is, once it has been planned |
| Each coordinator chose from its own samples | [They share a pool](bugs/1190-samples-are-lost-at-a-restart.md) |
| A filter on the sort key counted twice: in pruning, and as a share | The sample has the rows before that pruning |
| A summary seemed to help a scan of a few thousand rows | It costs at least 60,000 |
| The gain left out the table's sort, and a table whose queries waited was not busy | Both count |
| Minor summaries gave way to queries | They keep to a tenth of the cores, but get that |
| No indexes | One for a column with many values that queries seek, if it pays |

Sampling by measured CPU time was not built. A query that a summary serves would then hardly be sampled, and the summary would go.

## The result

One run of e2198dab on a machine of its own: 200 million lines, 12 cores, writes, and 700 queries a second from the start.
That commit also ended a convoy on the worker's queue lock and has cheaper sums, so the gain is not the choice's alone.

| Commit | Queries/s from 600 to 690 s | Refused | Cores busy | Worker, ms | Coordinator, ms | Tiles' worst p99, s |
|---|--:|--:|--:|--:|--:|--:|
| 8ad1ceff | 459 | 35% | 7.5 | 12.1 | 4.0 | 4.65 |
| e2198dab | 708 | 0 | 8.2 | 8.5 | 2.9 | 0.34 |

The 12 answers that were computed anew agreed, and every write committed.

**It was not reached sooner.** Most tiles were refused for the first seven and a half minutes, and the last at about 490 s.

`bench marketplace` ran twice on one cluster on the machine's other half, each time for 60 s after 120. It gave 457 queries a second,
then 777, against 8ad1ceff's 590 and 634. The first run now hurries, and was still building. By the end of the second, the unbuilt
files would still have spared half of the cost. All 88 checked answers agreed.

## What is left

- Building is as dear as before. One scan for many summaries, coarse ones from fine ones, and sharing the proofs that distinct
  counts add up were not tried.
- The chain's prices, margins, top products and customers still took 100 to 270 ms each, or 2 ms of the mean query.
  Eight more summaries were chosen late in the run, so whether the choice then rests is not known.
- A restart ends a hurry, and another begins only if three quarters of the cost are still to gain.
- One small run of the marketplace built most of a copy by the same key as the table's chosen order. The cause was not looked for.
