# The metadata log

## Why the log is in the object store

From the feasibility trial before the project, not measured again here: etcd 3.4.23, with one member's disk rolled back,
served a linearizable read that had lost an acknowledged write. Raft trusts its disks, and Varve promises to survive old
and empty ones. With each slot decided by a conditional PUT, the store is the only thing that must be durable, and it
must be that for the data anyway. The trial checked the protocol in small Spin models (18.4 million states for the log,
3.4 million for majority reads) and estimated the price at 40-200 ms a commit.

Everything below was measured with `meta_bench` (60 ms a PUT, 27 ms a GET) on a shared 32-core AMD EPYC host whose load
average was 30 to 60, or was found by the simulator. Later ones are among [the figures of 0.1.0](figures-of-0.1.0.md#the-metadata-service).

A commit alone takes 89 ms: a PUT and then a GET of the truncation marker. 256 writers in a closed loop reached 1,340
commits a second with one slot in flight, against a target of 500. So slots are not pipelined, and the marker check is
not skipped or overlapped, though either would save time.

## Choices made by reasoning

None of these alternatives was built.

**No disk at all.** The plan allowed a replica to cache the log on disk. It must read the store's log to its end at every
start regardless, so the cache could save only the checkpoint's download, and it would be the one place where an old disk
could matter. With 8 million files a start takes a few seconds ([large-catalog.md](large-catalog.md)), so there is still none.

**The coordinator acknowledges its own commits.** It has the deterministic catalog anyway. If it applies only slots that
a majority has, three rules (acknowledge after a majority, write back before reading, never read at a newer local head)
become one condition in one loop, and there is no reply path to de-duplicate. The price: after it jumps to a checkpoint
it has missed outcomes. It then logs those commits again under the same sequence numbers, and if its lease has closed
meanwhile it must report 40003.

**Every replica gets every command.** Sending to one preferred replica saves two thirds of the bytes, but each coordinator
then needs a failure detector, and two coordinators that disagree make two proposers fight. The winner of a slot learns
so one GET before the loser, and so keeps winning. With broadcast the winner has the loser's commands too. Under a
partial partition it may not, so a loser hands its queue to the winner.

**Any majority will do.** A read that takes the maximum of the first two answers can be left waiting for a slot that only
a replica that has just paused has. It waits instead until *some* majority's answers are applied. With all three answers
that is the median, which a majority has by definition, so a write-back is needed only when a replica is out.

**The lower of two clocks.** With one replica down there is no median. Timestamps never go back, so a wrong high value
would be permanent, and a wrong low one is harmless.

**A replica without a majority proposes nothing.** It is safe for the log, but a replica that can reach only the store
would go on logging rounds, and so close every coordinator's lease.

**Sweep without triggers.** Sweeping after a lease closes, "and again later", needs a guess of how late a PUT can land. A
cursor that never stops needs none. It costs one LIST a second at most; 8 million files would take about 2.3 hours a pass.

**A hash chain.** Each slot names its predecessor's hash. The protocol does not need it. It turns a store that ignores
`If-None-Match`, or a node pointed at the wrong prefix, into a stop instead of two histories. With the marker checks
removed in the simulator, it is usually what fires first.

## The retention clock lost a PUT in every round

The modelled rule measures a round from the time that the previous one was *applied*. That is safe, but drops the 87 ms
that each round spends on its way through the store. How long after a 5 s window ended the first 72000 came, one run each:

| Collection interval | Allowed | From applying the last round | From making it, if it was this replica's |
|---|--:|--:|--:|
| 200 ms | 400 ms | 4,549 ms | 209 ms |
| 1 s | 2,000 ms | 1,479 ms | 406 ms |

The error grows with the window: by arithmetic, about half an hour on 7 days at the default interval. Measuring from the
making is still safe if the round stands first in its slot, and is measured anew for each slot tried: every commit before
it was then already in the store. The loser is kept as the simulator's `lossless-rounds` switch.

## How many read rounds at once

A read cannot join a round that has begun. With one round in flight it may wait for two round trips; with no limit nothing
is shared. Only the constant `kMaxRoundsInFlight` differs. Ranges over three alternating runs:

| Rounds in flight | Median pin, 16 threads, about 2,400 pins/s | Pins a second, 64 threads |
|---|--:|--:|
| 1 | 0.46-0.56 ms | 28,000-53,000 |
| **2** | 0.33-0.43 ms | 28,000-51,000 |
| No limit | 0.37-0.61 ms | 22,000-38,000 |

The host's noise is as large as most of these differences.
Two had the lowest median in all three runs, so it stays.

## Bugs

**A new lease did not protect until its first hold.** Found by the simulator, in seed 14322 of the first 60,000. A
coordinator was paused past its lease, woke, and opened another. A lease without a hold stopped the horizon from being
collected, which we took for stopping all collection. But its running query's version was already below the horizon, kept
only by another coordinator's pin, and that pin went in the round before the new hold arrived. The query failed rather
than lied, and the promise allows that after a lost lease. The oracle is stricter: a file may go only while the lease is
closed. The catalog now collects nothing while any lease lacks a hold, and a scripted test covers it.

**A 93 ms read.** The benchmark's slowest read was 93-100 ms in most runs with a paused or killed replica. The first
guess was the loaded host, which a control thread that only sleeps ruled out (its worst was 20 ms). The second was a lost
wake-up in the link, masked whenever a third replica answers. A trace showed that it had nothing to do with the fault: at
start-up, replicas that were still reading the log dropped read rounds, and the coordinator, at its limit of rounds in
flight, waited for its next tick. A replica now remembers each coordinator's last round, and answers it when it is ready.
The simulator had missed it because it bounded read times only after start-up.

**Found by reading.** A checkpoint inside a protobuf message cannot pass 2 GB, so the catalog now lies outside it. A node
with the wrong store location would have read it for ever in silence; it now stops when the store lacks slots that its
peers have had.

## The rules in full

These are the rules as they were decided. [The manual](../docs/inside/metadata.md) has today's.

### Clocks

A slot's timestamp is the highest that a majority's clocks have reached, so one wrong clock cannot move the log. A
silent replica counts as the last agreed time, gone on by the monotonic clock. If the
others seem behind and their heartbeats may be old, as after a pause, the proposer waits for new ones. A read
at a time past the last slot first logs an empty command, and may wait for up to 1 s.

The log's time never goes back. Each slot also records how the replicas' boot clocks and the store's `Date` stood to its
timestamp, so any of those tells what the time should be now. If a majority's clocks fall over 1 s behind that, the
proposer logs their lowest reading, since commits may then be dated too late. A read by a time that such a commit may
have preceded gets `22023`: a time in the stretch that comes twice or, if the clocks return into one of over 2 minutes
that they skipped, from its start. The step may not be logged yet, so such a read first asks the replicas for their
clocks, and logs an empty command if in doubt.

### Take-overs

A replica answers only within the logged *read lease* of sending a GET that finds no notice against its set's *term*. A
take-over leaves that notice, waits out the lease, deletes the old witnesses, and only then logs the next term. Under an
unchanged address it replaces its predecessor's witness instead, and joins the term after its longest lease.

Either kind marks the addresses that it takes. Under a marked one, a witness from another folder is a *rival*, and a
process looks for one at each renewal until it has left its own. A serving process ends if it finds one. A starting one
takes the address over, once some node has reached it.

### One store

A replica that has read the log creates its witness, and then creates it again, which a store with conditional writes
must refuse. Any other node believes that replica only once it has found the witness in its own store, the replica has
found a *probe* that the node left there, and the store still has the last slot that the node read. So a mistyped prefix,
a copy of the store and a node from before a restore all stay out. The replica looks for a probe only if the store still
has its own last slot. A worker reads no slots, so it checks that `meta/database-id` is still that of its cache.

A replica deletes its other processes' witnesses, which ends them, only once another node's probe has shown that their
address is its own. It ends if another process answers there.

If that slot is deleted, a checkpoint must come from it. A process proposes in only one history, so the checkpoint does
if the slot's proposer has proposed that far in it. A manifest lists the last 1,000 such processes, and a restored one none.

A replica goes on checking that the store has its witness, and the seal of its last slot or else that slot's history:
once a second, before and after it creates a slot, before it deletes or truncates, and before it repeats a call that has
failed. Otherwise it ends. A check counts for 5 s from when it was asked, so after a pause no write is sent or repeated
without another. A request that is under way cannot be called back.

While the store takes no writes, nodes with the same URL for it presume that it is the same, and keep trying to prove
that. This lets reads go on. A replica proposes only with its witness written and a majority proved.
