# An independent try of the fixes of bugs 2001 to 2033 and 2095 to 2117

The checker of plans, a model that wrote none of those fixes, tried them on 99808c88.

## Scripts and neighbours

All 53 scripts that first showed those bugs held. Bugs 2010, 2016, 2017 and 2030 have no script, and were not tried apart from the run below.
About 500 new statements then tried the neighbours that the finders had named. PostgreSQL 18 was the judge, or else a value worked out by hand, or Varve without
its short cuts.

- They showed [4191](bugs/4191-whole-days-missed-a-skipped-date.md) and [4192](bugs/4192-a-long-array-missed-its-char-rows.md).
- `'"5"'::jsonb::int` is still 5, which PostgreSQL refuses, and the skewness of equal values is still NaN.
  Neither breaks a promise: both are DuckDB 1.4.4's answers to what only it accepts, and that skewness is 0 / 0. They stay.
- `position` of bit strings is refused, as are two windows whose names differ only in case.
- Not tried: the sampler on a query that is slow to plan, and a failure in one table's change of layout beside another's.

## Their tests

49 of the tests that those bugs' files name all passed on a2c7d48d. On 0.3.0, 42 of them failed, and five had not ended when the run was stopped.
That of 2021 had then run only one case, which passed. That of 2006, which is a race, passed on three busy cores, so it does not always show its bug.

## The retail workload

30 million lines on defaults, with two workers on four shared cores, in an open loop without a warm-up. Each half had a resize to three workers and back,
and a killed worker. Between them the cluster was stopped and started, and the writes went on from where they were.

| 610 s | A second | Queries | Refused | Loads, corrections, changed dimensions | Computed anew | Crashes or fallbacks |
|---|--:|--:|--:|---|---|--:|
| From the load on | 50 | 30,204 | 218 | 407, 30, 20 | 2,100, all equal | 0 |
| After the restart | 120 | 73,378 | 0 | 406, 31, 20 | 2,100, all equal | 0 |

The refusals were all `53000`, in the first 90 s, while the first layout was chosen and built. No other query failed.

No derived file was chosen after the restart. Of 29, 20 were left at the end. The log names only one of those drops; the others were presumably waiting
for their successors. The first weighing of the samples took 10 s, against 0.6 s before the restart. That may add to
[2017](bugs/2017-refusals-after-a-restart.md) on a warehouse near its capacity, but this one kept only 1.9 cores busy.

The first half was run again on c4c9d696, after the fixes of the queues, at 40 a second. Of 24,184 queries, 13 were refused, all in the first 10 s. The 600 answers that were
computed anew agreed, and no node crashed or fell back.
