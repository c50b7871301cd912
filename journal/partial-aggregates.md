# Partial aggregates

## Problem

Workers must shrink their rows before they send them, for any aggregate and any grouping of row groups. The feasibility
trial before the project found that DuckDB's own `EXPORT_STATE` cannot be serialised and is silently wrong for
`count(DISTINCT)`.

## Options

| Option | Outcome |
|---|---|
| Rewrite in SQL (`avg` as `sum` and `count`) | Not built. Each aggregate's types, rounding and overflow would be written a second time |
| Send DuckDB's state as bytes and merge with its `combine` | Chosen where the state holds no pointer: a list of names, with fixed-size arguments. A missing destructor proves nothing, since states also point into arenas |
| Apply the aggregate to its own results | Chosen for `min`, `max` and `any_value` of strings |
| Make a `DISTINCT` aggregate's arguments extra groups | Chosen as the general way |
| Send sets of integers | Chosen for `count(DISTINCT column)` with known bounds; see below |

A state travels as an array of 64-bit words, not as a BLOB. The array's type tells `finalize` the size, so the worker's
function keeps its own bind data and its `update` needs no wrapper, and the merge reads aligned states in place. The
coordinator merges with the function that *deserialising* gives, because the optimiser swaps functions (`sum` becomes
`sum_no_overflow`) and a state fits only the one that made it.

Grouping sets need nothing special: workers group by all the columns, and the merge runs the sets. Empty inputs need
nothing either, as the merge finalises an initial state. The one trap is `first()` of strings: a run without rows gives
NULL, which `first` keeps, so it is merged only with groups and without `FILTER`.

## Exact distinct counts

Distinct customers by channel over 15 million rows, 10 million Zipf-distributed IDs; CPU ms, median of 3, from
`exec_fragments_bench 12 28 3` on an overloaded host. Both ways are in the code, and the benchmark runs both.

| Way | 1 worker | 12 workers | Of that, coordinator | Sent |
|---|--:|--:|--:|--:|
| Plain DuckDB, one thread | 2,487 | | | |
| Customer as an extra group | 5,707 | 6,260 | 3,577 | 179 MB |
| Sets of integers | 303 | 808 | 52 | 16 MB |

Few pairs repeat within one run, so grouping does DuckDB's work twice, and the second time on one coordinator thread. A
set is a small hash table that turns into a bitmap over the column's range, and it travels as varint gaps. With 12
workers each one clears, fills and encodes its own 1.25 MB bitmap per channel, which is where the extra time goes.

That form was a quarter of the workers' CPU once the scan itself was [fused](fused-kernels.md). A run sees each customer
about once, so removing repeats there is nearly all waste. A set is now a plain list that is searched for repeats less
and less often while few are found, becomes a bitmap when that is as small, and travels as it is. For
the benchmark's 1.5 million rows of a region, on a cluster of 8 workers on an overloaded host, in CPU ms:

| Set | Workers | Coordinator |
|---|--:|--:|
| Hash table, then bitmap; varint gaps (until `77c4314`) | 92 | 21 |
| List, then bitmap; three bytes a value | 25 | 12 |

The price is about twice the bytes on the wire. That broke the test that a small set costs under a byte a row, so a
bitmap again travels as gaps where that is smaller: it has to be scanned anyway.

Strings, expressions and IDs that span more than 2³² use hash sets. For 4 million rows, with DuckDB's one thread beside
them:

| Distinct | DuckDB | As an extra group | Rows shuffled | Hash sets |
|---|--:|--:|--:|--:|
| 64-bit sessions | 350 | 460-650 | 456 | 170 |
| 50,000 URLs | 297 | 420-670 | | 349 |

The sets take counted memory but cannot spill, and one thread unites them. So hash sets are chosen only for an input
that is estimated at up to 32 million rows, and whose files' rows would fit even if all were distinct.
