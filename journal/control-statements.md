# Control statements: never canceled, and on threads of their own

## The problem

A cancel that came while a request waited for a thread was thrown at its first statement. Drivers put a `BEGIN`, `SAVEPOINT` or `DISCARD ALL` there, and count on
it, since it never waits in PostgreSQL. So a `DELETE` that was rolled back committed (7012), and a pool passed on a tenant (7013). Timeouts could not be enforced
during that wait for the same reason (7018), and some cancels were dropped (7079).

## The design

- `pgwire/control.h` has the one list. Everything else is work, and each step of work begins with `Interrupt::BeginWork`, which is the only way for a reason
  to reach a statement.
- A reason lives exactly while the client has unanswered bytes. `FIONREAD` covers those still in the socket, and a read is noted under the lock that a cancel takes.
- A second, small pool runs whatever needs only a moment. The conversation stops there before its first work, and joins the waiting room with the timeout that the
  control statements have left it. A request that is canceled, timed out or refused while it waits goes to that pool too. Its control statements run, and its
  first work fails at once. This replaced `WaitingRoom::Hurry`, which only moved a request to another lane of the same full pool.

## Options that were reasoned about and not built

- **Only passing the cancel over control statements.** That ends the losses. But psycopg waits for its `BEGIN` before it sends the statement, so a cancel during
  that wait would find no work and be lost. A timeout would also need a free statement thread to say so.
- **Keeping such a cancel for whatever comes next.** Behind pgbouncer, that is another client's statement.
- **Answering on the watcher's thread.** It would have to parse, and a `ROLLBACK` frees results, so one client could stall all sockets.
- **The second pool only while the first is full.** It saves a hop, but the path that matters would then run only under overload, where few tests go.

`SET warehouse` and `SET as_of` ask the catalog. They are never canceled either, but wait for a statement thread, so that absent replicas cannot fill the small pool.
While the replicas are away, such a `SET` therefore ends only with the catalog's own error.

## Cost

A request that begins with a control statement and goes on with work changes threads once more. These are the coordinator's CPU times for a transaction of one
kept tile, in three alternating runs of pgbench with 8 clients on 4 cores. Other work gave the host a load of about 120, so only the second row may show a cost.

| | 0.5.0 | Now |
|---|---|---|
| The tile alone | 220, 202, 231 µs | 208, 216, 200 µs |
| `BEGIN`, the tile and `COMMIT` in one message | 377, 333, 369 µs | 367, 373, 402 µs |
| The same as three requests | 384, 423, 416 µs | 400, 425, 377 µs |

## What went wrong on the way

The tests' first crowd was meant to wait for one endless query's result. That query read no table, so nothing waited for it, and 256 threads computed.
A test of asyncpg's cursors expected the zone from before a `SET`, which is bug 7070. It now expects the refusal.
