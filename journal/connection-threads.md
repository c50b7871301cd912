# Threads for client connections

## The problem

A coordinator must hold 4,000 connections, nearly all idle, and answer a repeated query in under 1 ms. Statements block:
they wait for the metadata service and for workers, and DuckDB's planner needs a deep stack. Some clients read slowly or
stop reading. A client that hangs up or cancels must be heard even when every thread is busy.

## Options

1. **A thread for each connection.** No hand-off, and the simplest code. But a thread that is inside a statement cannot
   see its client leave, so a watcher is needed anyway, and nothing bounds how many statements run. Not built;
   PostgreSQL, with a process for each connection, stands in for it below.
2. **An event loop that does all socket I/O, and a pool for statements.** Two hand-offs a query, and one more for each
   batch of rows. Not built.
3. **One thread that only watches sockets, and a pool thread that reads, runs and writes.** One hand-off. Chosen.
4. **Run statements on the watcher** (commit 9b69dd6). No hand-off, and one blocked statement stalls everyone. It was
   built to learn what the hand-off costs, which is also the most that a leader-and-followers pool could save.

## Measurements

`pgbench -n -M extended -T 2` over loopback with the one-line script `SELECT count(1)`, against the protocol server
with the tests' fake backend, so the real SQL parser runs but no planner. Three runs each, interleaved, on a 32-core
virtual machine that was compiling at the same time (load average 16 to 22), so wake-ups were slow and noisy.

| | 1 client, mean latency | 32 clients, queries a second |
|---|---|---|
| Watcher and pool (shipped) | 0.19-0.33 ms | 37,500-38,700 |
| On the watcher | 0.10-0.11 ms | 53,300-60,800 |
| PostgreSQL 18.6, which also plans the query | 0.06-0.15 ms | 108,900-122,900 |

The hand-off costs 0.1 to 0.2 ms there, several times the 10 to 50 µs guessed beforehand. That leaves most of the
millisecond, and the rate is ten times the 3,000 queries a second that we want room for. If those 0.2 ms come to matter,
let idle pool threads wait in the poller themselves, and keep the watcher for hang-ups.

After 4,000 psycopg connections had each fetched 20,000 rows and gone idle, the server had grown by 1.9 KB a connection
(kernel socket buffers not counted). It had 48 threads, left from the runs above, and used 0.7% of a core.

## What follows from the choice

- **The protocol can stop between any two batches of rows.** When the socket is full, the connection gives its thread
  back and keeps about a megabyte. If it blocked instead, 512 stalled dashboards would take every thread.
- **COPY is the exception,** since the loader pulls its data from inside a call. Only half of the threads may be in one.
- **Logins have their own small pool,** because a cancel request is a new connection, and comes when the server is busy.
- **A cancel is remembered and repeated** every 250 ms until the client has its answer. A session can only cancel what
  is running, so a request that arrives while the statement waits for a thread, or just before it starts, would be lost.
- **epoll directly, edge-triggered.** A socket is registered once. Asio cannot wait for a hang-up without reading, and
  reading on its thread is option 2.
- **A portal that is described and then executed is run first,** and described from its result. libpq sends that pair
  for every query, which would otherwise be planned twice. The whole answer leaves in one write.
