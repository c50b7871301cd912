# Every short cut has a name

Three wrong answers of 0.5.0 (bugs 7001, 7003 and 7004) had passed over a hundred thousand random queries. Two of them begin
at sizes that no quick test reaches, and a shuffle of under 1 MB is one partition, which hides any wrong route. Nor was there
a plain path to compare with: `pruning` and `work_stealing` turn off some rewrites by accident, and `optimizer = off` can take
minutes.

## The options

| Option | Verdict |
|---|---|
| Larger tables in the tests | Bug 7003 needs 3 million rows, and the next threshold would again be missed in silence |
| More fields such as `always_lists_leaders` | Only unit tests could set them. The two that existed are gone |
| One factor that shrinks all thresholds | It cannot forbid, and cannot tell which short cut is wrong |
| A table of names, and a setting for tests | Chosen |

A name is a string that the compiler looks up in `kShortCutNames`, so there is no second list. The setting has a dot in its
name, like a user's own. So it needs no entry among the real settings, and it is part of every key of a kept plan or result.
Only a process with `VARVE_TEST_SHORT_CUTS` in its environment reads it.

Workers choose ranges, tests of pairs and top rows by themselves. To forbid one, the coordinator sends that fragment down the
general path, so the plans' format is unchanged. Forcing sets aside only estimates of cost. One forced short cut often keeps
another from being reached, so the random test also draws mixes.

## What it showed

tests/differential/test_short_cuts.py runs 500 statements in six ways, in 47 to 68 s on a busy machine. With one fix undone at a
time, and without the test that was written for it:

| Fix undone | Statements that differed |
|---|--:|
| 7001 | 18 |
| 7003, and its check in `SpreadSets` | 11 |
| 7004 | 19 |

With the fixes, four seeds showed no difference. Forbidding everything showed that one rewrite was no short cut at all
([bug 7200](bugs/7200-unnest-order-without-optimizer.md)). Two short cuts were taken under ten times, and with some seeds never,
so they got shapes of their own.

The table lacks the short cuts inside a scan and inside the kernels' loops, such as sieves, memos and the second decoder of
pages. Reading summaries and copies has one name, which forces nothing.

## What the fixes cost

These are milliseconds of CPU for one query, on the coordinator and two workers together, with 6 million sales. The programs
took turns on a busy machine, and each cell has three runs.

| Query | 0.5.0 | Now |
|---|--:|--:|
| 7001, with 1,000 products in the subquery | 7.3 to 7.8, wrong | 4.5 to 7.5 |
| 7001, with 200,000 | 10.7 to 12.0, wrong | 14.3 to 15.0 |
| 7003 | 101 to 102, wrong | 99 |
| 7004: a distinct count of integers beside `mode()`, over a million rows | 103 to 153 | 100 to 140 |
| 7007: a new text with `now()`, over 1,000 rows | 1.06 to 1.16 | 1.10 to 1.30 |
| A kept plan over 1,000 rows | 0.80 to 1.18 | 0.82 to 1.03 |

The numbered count of bug 7004 was not timed, since 0.5.0 had not finished it over 6 million rows after nine minutes.

## Which hashes stand for values

Every hash outside summaries was looked for by a search of the source, and those of plans and kernels were read.

- **They only select, and the values are then compared:** the kernels' indexes, groups and sets, the flat join and sort, a load's
  dictionaries, and the IDs of requests. Key prints, key filters, key maps, routes and the `DELETE` of a publication only let
  more rows through. A set of integers goes by a bijection.
- **The probes of agreements** join by a hash. A false partner can only break an agreement, and both keys have one type.
  `VARVE_TEST_HASH_BITS` cuts this hash too. It does not cut those of the kernels' tables.
- **They have 128 keyed bits:** the content of a small table, and now the files of a kept partial result, which had no key.
- **They still take 64 bits of XXH3, without a key, for the bytes:** the names of key maps, row orders, types and deleted
  rows' places in a worker's cache, the IDs of derived definitions, names in the catalog's records of the past, the
  fingerprints of loaded objects, and the trace of a request. All outlive their process, so a process's key cannot serve, and
  most are in stored formats. XXH3 lacks the weakness of DuckDB's `hash()`, but someone who aims at a collision can make one.
