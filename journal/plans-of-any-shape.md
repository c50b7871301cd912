# Plans of any shape

## The problem

The [first kept plans](kept-plans.md) served under 1% of the retail portal's queries, though 98% repeat a template. They took
one aggregate with simple conditions in its outermost `WHERE`. A query cost the coordinator 3.8 to 4.0 ms on 10 million lines,
of which binding was 21%, optimising 11% and parsing 6%. The targets were 1.5 ms, and 0.1 ms for a kept result.

Of 300,000 tiles, 8,975 templates occur. The commonest 2,000 are 89% of the tiles, and 5,000 are 98%.

## What to keep

| Option | Verdict |
|---|---|
| The split stages, changed in place, as before | Key sets drop joins and derived files replace scans by the constants, and the split goes by the sizes that are left |
| The bound plan with its constants patched | Saves only half, and nothing shows whether the binder used a value |
| The optimised plan, copied by serialising | Binds each function again, and loses statistics |
| **The optimised plan, copied field by field** | Chosen. A copy is 4% of a query, and all later steps are those of a fresh plan |

The shape comes from a lexer of our own, which gives up on rare tokens. It only guesses where conditions end. The guess is safe
because the text with stand-ins is what gets parsed and bound, and each condition is parsed by itself: nothing that made the
plan has seen a constant. A condition that does not fit goes back into the text, which is then another shape.

Cubes are gone. They cost more than they saved on new traffic, and summaries do their work.

## Each change

Shares are of the coordinator's samples, in one profile before and one after, over 10 million lines with reuse off.

| Change | Before | After |
|---|--:|--:|
| Parsing, binding and optimising; after a hit, finding the shape, copying and filling | 39% of 3.8 ms | 12% of 1.5 to 2 ms |
| Windows, grouping sets, joins and few groups without DuckDB's executor: its share | 15% | 5% |
| A large `LIMIT` too, which one tool puts on every query | 6% | under 1% |
| Remembering what a worker's deserialiser makes of an aggregate | 5.4% of 3.0 ms | 3% of 2.3 ms |
| Making a scan's filter without a `FilterCombiner`, and estimating only filtered columns | 3.8% | 1.7% |
| DuckDB's settings by hash | 2% | under 0.6% |

Making the system tables on demand, and keeping only the columns that a plan reads, were each about 1% or less.

## Figures

About 1,100 tiles were run once, and then again while timed, so every plan or result was kept. The cluster had four cores of a
machine with a load of 24 to 32 on 32. Old and new alternated. The new build also has key sets and other work of that day.

| Coordinator's CPU for a tile, ms | Before | After |
|---|--:|--:|
| Reuse off, 4 clients | 2.44, 2.94, 2.43 | 1.45, 1.39, 1.51 |
| A kept result, 16 clients | 0.41, 0.43, 0.46 | 0.26, 0.23, 0.23 |

In one run of the whole mix with its writes, at a load of 40 to 50, the coordinator took 1.93 ms in the third minute. There
were 96 hits of plans for each 100 short runs, which nearly all tiles are.

**So 1.5 ms is met only for hits without writes, and 0.1 ms is not met.** What is left is flat. The kernel has 30%, and about half
of a kept result: a statement wakes the sockets' watcher, its own thread, and the event loop twice for the majority read and twice
or more for its fragment. Reading under a lease would save some of that, but would make freshness depend on a clock.

## What failed

- **A stack of freed blocks for each thread, before mimalloc.** `mi_umalloc` was 12 to 14% of the samples, which looked like
  cache misses on cold free lists. With 64 or 512 KB a thread, the library fell to 4 or 5%, but `operator new` and its callers
  rose by most of that. Runs gave 1.40 to 2.34 ms with it and 1.86 to 2.30 without, so it was dropped.
- **Groups of floats by sort key.** A group took its first row's zero, where DuckDB's patched table prefers 0 to -0.
- **A wrong guess:** that the portal's comments kept results from hitting. A comment before the first token never did, and
  only cost a parse. Those elsewhere did.
- The random test first missed a plan that ignored its proofs of uniqueness, since its dimension never became unique again. It now
  catches that, and keys without the settings, the negation, the operand's type or the parameters.

## Not built

Open constants in `AT`, `LIMIT` and `LIKE`, on the left of a comparison, and in `= ANY($1)`. Each value has its own plan.
