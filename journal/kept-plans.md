# Plans kept by shape

This design was replaced by [plans of any shape](plans-of-any-shape.md), which keep its way of hiding conditions.

## The problem

A coordinator spent 2.7 ms on a query of one file ([fixed-cost.md](fixed-cost.md)), and the target was 1 ms for 30 files.
Binding, optimising and splitting were 40% of it and DuckDB's executor 27%. Exact repeats are rare with reuse off and
answered from results with it on, so a plan had to serve other constants.

## How to know that a plan is right for other constants

| Option | Verdict |
|---|---|
| Plan with the constants, and patch them in the bytes | Not built. The optimiser merges, moves and drops conditions by their values, and narrows statistics by them. Nothing shows afterwards which decisions did |
| Plan twice with different constants, and compare | Not built. Two samples prove nothing about a third |
| DuckDB's prepared statements | They bind again whenever a parameter reaches a scan's filter |
| Keep the optimised logical plan and copy it | Not built. A copy looks every function up again, and the split and the executor remain: about a sixth saved, by the earlier profile |
| Hide the conditions from the optimiser | Chosen |

Each simple condition becomes an unknown function of its column that rejects NULL. Whatever the optimiser then does holds
for every constant. Afterwards the function is taken from above its scan, and real filters are put in. Their types and
values come from DuckDB's own binder, run on that one term, so no rule about literals is written twice. A constant for
which the binder casts the column is left in the shape.

The first run of a shape is planned in the same way as the later ones. Otherwise its partial aggregates would have other keys.

What else a plan rests on is recorded as for results: definitions and rounded bounds. That missed one thing. DuckDB drops a
sum's overflow check by the table's number of rows, which results never needed, since they also compare the files. It is
now rounded up to a power of two, and checked.

Hiding has costs. The order of joins is chosen blind, so only a table with much smaller dimensions is planned this way, and
estimates are corrected before the split. A constant is not carried over a join, so a condition on a dimension's key stays
closed. The random test found one visible difference: with `day BETWEEN` an empty range and a cast that fails on every
row, the old plan was empty and the new one raises the error. SQL leaves that open.

The kept object is the live tree of operators, used by one query at a time, rather than a template of bytes. Encoding it
again is 4% of the time, and the split can change without the cache knowing.

## The last step

For a few hundred rows, DuckDB's executor builds pipelines, events and partitioned tables, and consumes its logical plan. A
chain of merge, filter, projection and sort now runs directly from that plan if the stage gave at most 8 MB. More falls back
to the executor, which can spill.

## Figures

`python -m bench.fixed_cost`: six shapes with new constants over 30 files of 2,000 rows, one worker, 16 clients for each
coordinator, reuse off, runs of 2 or 3 s. The machine was about three times oversubscribed, which inflates CPU time and makes
rates nearly meaningless. Old and new alternated; the new build also had other work on the kernels and links.

| Coordinator's CPU for a query, ms | Before | After |
|---|--:|--:|
| One coordinator | 4.04, 3.69, 2.73 | 1.25, 1.74, 1.19 |
| Four | 3.43, 3.84, 3.36 | 1.93, 1.94, 1.55 |
| One, with 4 clients, only this change | 4.31, 5.73 | 2.72, 2.75 |

**The target of 1 ms was not met**, and four coordinators served only 1.6 to 2.0 times as much as one, with clients and the
worker short of cores. Plans and the last step were measured together. What is left is flat:

| Step | Share |
|---|--:|
| Event loops: the majority read and the worker's messages, mostly system calls and waking threads | 28% |
| The last step, of which a third is making DuckDB's hash table | 15% |
| Checking the plan, binding its constants, pruning | 12% |
| Parsing | 7% |
| Encoding and starting the stage | 7% |
| Making the shape and its key | 5% |

Next would be a shape taken from the tokens, which skips the parser, and the majority read on the statement's own thread.
A statement with parameters also bound once more to find their types; those are now kept too, which was not measured.
