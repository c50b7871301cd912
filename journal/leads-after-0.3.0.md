# Leads that were left after 0.3.0

The testers and fixers, all models, noted these while they worked on the bugs from 2001 on. None has been shown, with a
control, to break a promise, so none is among the README's known issues. Some were noted on 0.3.0, and may have ended with another fix.
DuckDB's are in [later-duckdb.md](later-duckdb.md).

## Seen once

- `'\xdezz'` is stored as DuckDB reads it, and a comparison of `json` with `jsonb` depends on the order of its sides. Both repeat, and
  PostgreSQL refuses both.
- A cursor's later rows keep the time zone and `current_setting` from before a `SET`, where PostgreSQL's follow it. That repeats.
- `'t'::regclass` in a view followed the reader's `search_path`. Only `'t'::text::regclass` does, which PostgreSQL documents too.
- A bare `numeric` loses its last zeros in a whole row, and in an export in `duckdb`. That repeats, and is
  as in any result.
- Views of 0.3.0 get the mended answers, and the new refusals. Of 603 views that it made from the dialect's cases, 22 failed after
  the upgrade, each of which had given other rows or another order than PostgreSQL. That refuses `'44-03-15 BC'` too.
- The option `timezone=5` at login, and a cast of two dimensions to `oid[]`, are refused. That repeats, and both are rare.
- `'"2"'::jsonb::numeric(5,1)` gives 2.0, which PostgreSQL refuses. That repeats, but breaks no promise.
- `CREATE TEMP TABLE c CLONE t` was refused.
- On two cores, `test_no_row_leaves_while_a_lost_worker_would_have_a_copy_read_again[500]` failed, also with 0.3.0.
  It passed in two runs on two busy cores, and its query got the expected note there in 12 tries of 12.
- `test_clock_steps` and a run of tests/faults failed once while the whole machine stood still. All nodes and the store were then
  paused together for 30 s under load, with and without a step of their clocks. No statement failed, no row was lost or
  doubled, and an open transaction committed. Some of those tests need a clock to stay 30 s or less ahead, which such a
  standstill undoes.

## From the tries of the fixes from 3000 on

- `pg_cursors` is missing, so closing an unused named cursor of psycopg fails.
- A prepared statement's parameters follow the types of a table that was replaced.
- `$1 COLLATE "C"` gets `42000` for NULL.
- Some parameters are described with other types than in PostgreSQL, which refused `jsonb_extract_path_text($1, 'a')` and
  `($1, interval) OVERLAPS`. That was before the fix of 3670.
- A sort goes on after its coordinator has lost its lease.
- The fix of 3724 does not free a table that `CREATE OR REPLACE` replaced.
- `CREATE WAREHOUSE x; SET warehouse = x; SELECT ...` in one message waits.
- After an outage, the reserve sometimes came back with 13 of its 17 objects.

## From the tries of the fixes from 4000 on

- `SET intervalstyle = iso_8601`, `COPY`'s `FORCE_NULL` and `FORCE QUOTE`, and `jsonb_to_recordset` are refused. So are `position` of bit
  strings, and two windows whose names differ only in case.
- `COPY`'s `FORCE_QUOTE` and `FORCE_NOT_NULL` are refused too, as is `SET timezone = '+02:00'`.
- `doc || $1` of a `jsonb` merges JSON if the parameter is declared as `text` or `varchar`, where PostgreSQL joins two texts. The manual lets
  both stand for a string literal, and 0.3.0 merged too. It stays, since `SET doc = doc || $1` would otherwise fail. `$1::text` joins texts.
- `power(x, 50)` of a `numeric` column that holds 0.1 is 0. That is the manual's rounding to 20 places (2074, 2560).
- At a quota, writes get `58030` rather than `53100` until the log itself is stuck.
- One `OPTIMIZE` got `57P01` without a shutdown.
- Several users with hundreds of updates each can still delay new queries (4001).
- A bucket with versions keeps each overwrite of `meta/idle-time` (3961).
- The skewness of equal values is NaN.
- No derived file was chosen in the 610 s after a restart of the retail workload ([that run](try-of-plans-writes-and-engine.md)).

## From reading the code

- A backup copies temporary tables. It does, and the restored database hides them and drops them after 10 minutes.
- A coordinator that is cut off gives logins stale defaults and limits: that did not show, since it refused the logins.
- A large statement may make a build of upkeep, and so `OPTIMIZE`, get `53200`. That is a refusal which overload allows;
  it was not tried.
- Other rules that run after `ComputeOnce` might miss a call, as in bug 2565. None did in 2,768 random statements that each got a
  random operand; 8 were refused for their places.

## Not tried by a tester

- The fixes of 3109, 3154, 3155, 3200, 3310, 3405, 3910 and 3911. Those of 2760, 2781, 2880, 3203 and 3205 were tried only by their tests.
- The fixes of 4250, 4251 and 4310.
- A first replica that can read a full store but not write to it (4002), and blocks of over 64 KB (3864).
- Jumps of clocks, since nodes failed to start under libfaketime.
- Real dbt.
- The bound of definitions.
- A recorded statement that gets `40000`.
- Iceberg's deletion vectors from a real writer: handmade ones load rightly.
- Sorted copies that Varve chose, on `char(n)`, `jsonb` and nested values. Tables of over 16 million rows.
- The retail workload under the sanitizers (bug 1220), and its restart on 200 million rows (bug 2017).

## Gaps in the checks

- `SET force_exchange` turns derived files off, so forced shuffles never test them.
- The fault harness, unlike the independent check, forgives errors on a coordinator that was not struck.
- The models of names excuse more refusals than before the fix of 3700. `may_also_bind` allows `42501` from any table that names tie in, and
  `has_shared_exchange` waived 4 of 14 final reads that had to be open.
- Beyond CI's seeds, the model of rebuilds finds two refusals that it does not excuse. Both are bug 3964.
- The test of bug 2006 passed on 0.3.0 in one run.

## From the last checks

- In a fault run under ThreadSanitizer on a starved machine, one coordinator answered almost nothing for 5 s while no fault was on, so a new
  connection timed out. The other coordinator went on. Its log shows no cause, and it was seen once.
- Replay does not notice when it judges a command otherwise than the program that logged it, so each changed check that is not gated by the command's
  rules loses writes in silence (4440, 4442). A logged write whose `base_version` is above the catalog's version would prove it, and could stop the replica.
- Today's catalog keeps some collected tables that 0.3.0 erased. Near 100,000 tables or 4 million recorded objects, a write that 0.3.0 confirmed might be
  replayed as `54000`. That is from reading alone.
- A policy that reads its own table gets `42P17`, where 0.3.0 sometimes answered.
- An `UPDATE` that overwrites another row with the values of an undone load is not seen as putting them back, so `ONLY_NEW` loads them again.
- A binary `COPY` of OIDs gets `22P03` when it is loaded into a table that the same query made.
- `simulate meta-same-addresses --seed 7001475` fails with "a replica never served", also without the fix of 4270. By the trace, a late PUT of an
  old witness forces a second wait for the lease. It was not tried on the real system.
- In one run behind a proxy, one slot got two different seals. Probably a truncated slot was created again.
- The log goes on while it finds out that the store is full. With blocks of 32 KB and 1 to 2 s for each trial, that released the reserve's small
  objects five to eight times (4590).
