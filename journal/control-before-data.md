# Control messages never wait behind data

## The problem

Heartbeats shared a link with batches of up to 8 MB, and a scan may have 32 MB on its way. At 300 Mbit/s that is 0.9 s, so a
busy worker looked silent and its work was issued again. Each query also cost a worker two changes of idleness, which it told
every coordinator at once. And every move of a shuffle's outputs sent all locations to all workers.

## Decisions

| Change | Rather than | Gain |
|---|---|---|
| A batch over 256 KB goes in pieces of 128 KB, shortest first, and the socket holds at most 256 KB unsent | A second connection for control. A link is an incarnation, and two could close at different times | A heartbeat waits for 384 KB at most, 10 ms at 300 Mbit/s, by arithmetic |
| A worker's status rides on its batches; a change of idleness waits for the next heartbeat | Telling it at once | Simulated messages a query: 170 to 100 on 32 hosts, and 45 to 35 on 12 |
| A scan's end goes with the next message to that worker, or after 20 ms | A message of its own | One write and wake-up fewer for each busy worker asked; not measured apart |
| An assignment names the silent workers | Each reader finding out after 400 ms, again every 2 s | Not measured apart |
| Moves are announced every 50 ms, as differences | Whole lists at each move | Each worker hears of each output once |
| The ledger counts a worker's units, and lists them only for a theft or a loss | A tree of units for each worker | Two tree insertions and two removals fewer for each row group; not measured apart |

Overtaking is safe because the ledger accepts batches in any order. The fault simulator now lets half of the workers' batches
be overtaken. A large batch carries no status, which would be old when it arrived.
