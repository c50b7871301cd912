# Statements that stay within memory and time

## The problem

`approx_quantile ... GROUP BY id` took a worker of 512 MB to 2 GB, `generate_series(1, 3e8)` a coordinator past 3 GB, and a
join of 150 tables ended 28 s after its timeout. DuckDB has hundreds of functions that allocate outside its buffer manager
or loop without looking up, so a list of mended ones would never be whole.

## Memory: who is stopped

The [allocator](allocator.md) counts everything, for the node and for each statement. We weighed a fixed budget for each
statement against one limit for the node. A fixed budget either refuses a lone analyst on an idle node or lets ten of
them overrun it, so the node has one limit:

1. Above 15/16 of it, caches yield, down to a floor each.
2. Above it, the statement that holds most is canceled with `53200`. Its request counts, so one that asks for 2 GB is
   refused before a page is touched.
3. Other large statements wait up to 400 ms for the room. Those under 1/64 of the limit pass, up to 1.1 times it.

A stopped statement counts in full for 3 s. A map of small nodes frees no page until its end, so its account would
otherwise fall to nothing while the process stays full, and the next largest would be stopped for it.

The first version always stopped the very largest. Three equal queries on a worker with room for two then all failed:
each was tried again and stopped a rival. Now the newest of those within a third of the largest goes.

## Memory: where it is refused

Throwing from any `operator new` ends the process if the caller is a destructor, and can leave a shared cache half
changed. Reading the unwinding tables to find `noexcept` frames was dropped: inlining hides them. Instead the cancel comes
first, and nearly all code sees it. A thread gets `bad_alloc` only if it has since grown by 2 MB, or still allocates 250 ms
later; four times as much for requests under 256 KB. Destructors free, so they hardly meet that. It never happens during
unwinding, in `malloc`, or under `WorkingFor(kNobody)`, which guards shared structures. This makes a throw in the wrong
place very unlikely, not impossible. Code might also swallow the exception, so a stopped statement's result is never used.

## What it costs

Allocated bytes count, touched or not, since touching them cannot be refused later. That was our wrong guess: we took the
two to be close. Three queries with lists of 164 MB had run in 765 MB, and now got `53200` on 1 GB, because DuckDB rounds a
list's room up to a power of two. Large lists now take what they ask for, but the three, which now run at once, still do
not fit. A filter of 32,000 conditions likewise holds
32,000 vectors that it barely touches, and no longer runs on 384 MB.

Counting showed a leak that had been there all along. After `reservoir_quantile` was stopped, a worker still had 381 MB
allocated and refused its next statements: DuckDB destroys a group's state when it reads the group, so unread ones stayed.

A stopped cursor whose client is away keeps its memory until the session notices. Parsing, and loads on a coordinator,
count for the node but for no statement; they have limits of their own.

## Time

The same flag, one load away from any thread, stops work. DuckDB looks at it where it walks a tree, compares or computes
an expression, or tries a join order, which covers every pass of the optimiser and every lambda. The few functions that
are quadratic in one value look in their outer loop. A batch of more than 16 MB of texts or lists is computed 8 MB at a time,
whatever the function. A loop that we missed is stopped by the allocator if it keeps allocating.

A long `OR` was quadratic twice: the parser copied the terms at each step, and statistics erased them one by one. A long
`AND` of `<>` compared each with all before it.

## Measured

`bench.hard_limit --seconds 270 --seed 2`: three workers of 256 MB and a coordinator of 768 MB on four overloaded cores,
521 runaways and stalled readers, 5,400 dashboards, writes and 33 faults. Workers peaked at 1.06 to 1.09 times their flag and
the coordinator at 0.45, and none was killed for its memory. 135 dashboards were refused as overload. One worker ended
without a fault, and its log was not kept. The suspect is a refusal in a hash table's destructor, which reads spilled blocks;
a thread that frees is now never overdue. With that and the leak mended, 60 s of the same ended no node and failed no
dashboard, but one worker touched 1.24 times its flag.

Ten minutes on a later build killed seven workers. A log line of the keeper's showed the same each time: a list of 156 MB,
and an overhead that rose from 30 to 80 MB while it was written. Overhead was resident less allocated, so a buffer that was
not yet written hid it, and even the request that was waiting for room did: it made its own room. Now waiting requests are
left out, and `mincore` counts the unwritten pages, in at most 0.5% of a core, or 10% while memory is short. Small objects also
grew beside freed buffers without waking the keeper. With these, five minutes peaked at 1.02 times the flag.

The shares still add up to more than the flag on a small worker that writes, and on a coordinator with unread results. They
are ceilings for spilling; the node's limit is what holds.

The first run of thirty minutes still killed one worker, at 416 MB, with no line in its log. That is its usual 104 MB and two
lists. Two requests that had waited together could each judge the room before the other took it, and waking the keeper in
between often cost a thread of the least priority its core. That is mended, but was not reproduced: a second thirty minutes
before the mend, with another seed and only a stricter rule for large requests, killed none, and nor did 16 minutes after it.

`bench.hard_limit` with seed 2 had peaks of 1.07 and 0.81 times the flags in 30 minutes, and 2% of the dashboards refused. Seed 3, after the
last fix and beside a whole test run, had 1.04 and 0.77, and 32%. Why a sick worker's `403` now and then fails a write is not known.
