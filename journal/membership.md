# Who is in the cluster

## The problem

Coordinators must know which workers run, and supervisors how many should. Warehouses have up to 512 workers and are
resized every few minutes. A wrong list cannot make an answer wrong, because the ledger counts each scan once whoever
does it. But a listed worker that is dead delays queries, and a live one that drops out for a moment sends its files to
cold caches.

## Options

1. **Join and leave through the metadata log.** One agreed list. But each change waits for a store write, a dead worker
   cannot be removed during a store outage, when warm queries are meant to go on, and agreement buys nothing here. Not
   built.
2. **Gossip.** No central list, but a crash is found by probing, in seconds, when the kernel already says so by closing
   a socket. Not built.
3. **Each replica lists the members that have a link to it, and watchers merge the lists.** No replica talks to another
   and nothing is stored. Chosen. Only the warehouses' sizes, which must last, come from the log.

## Merging without flicker

The union of the lists fails in three ways, found by walking through each fault before writing the code:

- A paused replica keeps its link open and its list frozen, so a dead worker would stay listed.
- On waking, it would find by its clock that everyone had been silent, and drop them all.
- When the only reachable replica restarts, a watcher that reconnects first would get an empty list.

So silence is counted in ticks that a pause does not make up, and a watcher believes a replica only once it has kept
talking for three ticks. With no such replica, members leave only on an explicit word. The first plan had the replica
say when it was settled. That misses a replica that was cut off: it has run all along, and has lost every member. Judged
by the watcher, one rule covers restarts, pauses and partitions. The price is that a worker that dies while a replica is
paused stays listed for up to 3 s. `tests/unit/placement/directory_test.cpp` scripts each case.

Replicas send changes, not lists. The first after a quiet spell goes out at once; later ones are gathered for 0.5 ms for
each watcher, and at least 5 ms.

## Which host runs which worker

Hashing names to hosts needs no state, but it spreads a small warehouse unevenly, and a new host takes running workers
away from their disk caches. Instead each supervisor announces the workers that it has claimed. Claims stand, the older
host wins a conflict, and only unclaimed names are dealt out. In 300 seeded runs where hosts act on stale and incomplete
rosters, one round on a common roster left each worker with exactly one host. The price: a new host stays empty until a
warehouse grows.

## Finding processes

A pid file can name a stranger after a crash. Each node holds an `fcntl` lock instead, and the kernel says who has it.
The locks are outside the nodes' folders, which may be emptied. One trap: a process keeps its lock for a moment after
SIGKILL, so `kill -9` followed by `node start` could conclude that it already runs. A holder with SIGKILL pending in
`/proc` therefore counts as stopped.

## Measured

One run of `varve up --workers 512 --coordinators 2` on a 32-core virtual machine that was compiling at the same time
(load average 31). CPU is from the threads' `schedstat` over 10 idle seconds.

| | |
|---|---|
| `up`, until both coordinators see all workers ready | 4.5 s (0.34 s with 2 workers) |
| Idle CPU: all workers; three replicas; two coordinators; the supervisor | 0.07; 0.06; 0.01; 0.006 cores |
| Idle memory of all 519 processes (PSS) | 3.6 GB |
| From a killed worker's end until its replacement serves, 5 kills | 35-74 ms |
| `status --json`; `down` | 0.12 s; 0.55 s |
