# The fault harness

All figures were measured on a 32-core virtual machine that was busy with other work, at load averages of 30 to 110.

## How a read is judged

A write whose connection broke may have committed, and nobody knows its version.

| Option | Verdict |
|---|---|
| Take the order of commits from `sys.history` | The server would vouch for itself |
| Give every write a `request_id`, and repeat it until its version is known | Leaves plain writes untested, and a first commit that is forgotten |
| Search for a serial order, as general checkers do | Needless: versions already give the order |
| **Let reads narrow down each unknown write's version, then pair writes with unclaimed versions** | Chosen |

Versions have no gaps, so a write that commits twice, or after a plain error, leaves a version that nobody can claim, even
if a TRUNCATE removes its rows before anyone reads them. `sys.history` is checked against the record, and trusted only
for timestamps and to name [compactions](#compaction).

Hosts are network namespaces around one router, and a cut is a blackhole rule. A relay would have needed to know every
worker's port, and would have acknowledged packets that a real cut drops.

## Failures of Varve

None was a wrong answer or a lost write.

| Found by | Failure | Cause and fix |
|---|---|---|
| The first run | `SET as_of` to a moment ago gave `22023` | The time meant a commit that was under way when the statement took its snapshot. The session no longer compares the two |
| ThreadSanitizer | Lock-order inversion in the worker | Fragments were closed under the scan queue's lock, which a turn takes while it holds DuckDB's. Scan threads now close them unlocked |
| A full cache disk just after a restart | Workers exited as they started | They could not write their address into the lock file, which is now a warning. The fault now always restarts a worker |
| The first 30-minute run | Reads by time waited 10 s and got `57P03` while a majority's clocks were a minute behind | The log's time stood still, and a time under 1 s past it looked near for ever. It is now `22023` after 1 s |
| The same run | A supervisor did not start: its list of workers had been corrupted along with the caches | It rebuilds the list from the workers' locks. My first fix only ignored the file, which left running workers unsupervised |

The checker did not catch the first: it excused `22023` for any time past the newest version seen. I noticed it among the
error messages. With the rule tightened, the old binary broke it 11 times in one run.

A worker still cannot start if its disk is too full to make a folder. Its supervisor keeps trying. The harness fills a
tmpfs, where that does not happen.

## Can it fail?

I built Varve with one safety rule removed at a time, and ran the short runs on it, once each.

| Removed | First harness | After the changes below |
|---|---|---|
| Pins in a lease's report | Caught: `available` | |
| The `request_id` check | Caught: `exactly once`, `exact` | |
| The horizon check | Caught: `expiry` | |
| The store's fsync, with `--power-loss` | Caught: the store cannot load its objects | |
| The ledger's check for overlap | **Missed** | Caught: `exact`, 4 times |
| Reading from a majority | **Missed** | Caught: `monotonic`, 16 times |
| Reporting an unknown outcome as `40003` | **Missed** | **Missed** |

I had guessed that random pauses would exercise the ledger, and about 20 queries a run did have reissued files. But they
ended milliseconds later, long before the paused worker woke. Workers now stutter, waking just after the 400 ms at which
their work is reissued.

Clients chose a coordinator for each operation. So when one was stranded, all of them soon waited on it, and nothing was
committed that it could miss. Most clients now have a home, and the stranded replica is cut off from the other coordinator
too, which had kept it fresh.

For the last row I made the store's pause outlast a commit's 10 s. Seven commits were then mislabelled, but none of them
landed, so the record showed no breach. The simulator catches that removal.

## Runs that failed for other reasons

| Run | Cause | What changed |
|---|---|---|
| Two replicas "crashed" with status 0 | They were paused, in the harness's process group, when its shell ended, and got SIGHUP | Nodes get sessions of their own |
| A harmless run: three commits got `40003` after 57 s | An unrelated process used up the memory, and the whole machine stood still | Nothing |
| The first start of the long run, stopped after 2 minutes: over 1,600 breaches | The machine's disk filled, clients could not write the record, and the one that notes timestamps died | Nothing |
| Its second start, stopped after 7 minutes: one late expiry, four failed operations | The machine stood still again, for 70 s | The harness notes a stall of its own process of over 3 s as a disruptive fault |
| The 30-minute run: three connections lost in calm stretches | They had been idle since their coordinator was killed | A connection that fails at its first statement is excused by a fault since its last use |
| ThreadSanitizer: a race on an error's message | Copies of `std::runtime_error` share it, and the uninstrumented libstdc++ counts the references | That one free was filtered, until [errors owned their messages](#two-loose-ends) |
| ThreadSanitizer: two workers "crashed" with status 66 | They left in a resize, after reports inside DuckDB's allocator that are left out | It no longer sets the status. Every other report is still read from its log |

ThreadSanitizer's own suppressions match any frame of a stack. One for DuckDB would hide races in every scan callback, so
the harness filters reports by who made the two accesses.

A repeat of the long run with the clock fix had no breach in 13 minutes and 60,875 operations. I stopped it before its
closing audit, to start again with the supervisor's fix too.

The first full run, at `b46b0c9`, had 232 faults, 136,695 operations and 8 breaches, none of them a wrong answer or a
lost write: seven `57P03` for reads by time after the clocks stepped back, and one supervisor that did not start. With
both fixed, the same seed at `302b5d8` had 233 faults, 155,944 operations and no breach.

## A second look at those changes

Each of the first tests was wrong, but three of the replacements excused too much.

| Change | What it let through | Now |
|---|---|---|
| Stalls | One stall excuses over 18 s, about half of a short harmless run, and no minimum asked for calm time. A stall of the harness alone counted too | Clients must have had no answer for 3 s. Hidden harmless faults are repeated, and excused failures counted |
| Idle connections | Any disruptive fault excused the loss, even a pause of the store. Most reads are one statement, so that covered a connection dropped in mid-query | Only a kill of that connection's coordinator excuses it |
| The freed message | The other access was not looked at | It must be a read. A dangling `what()` would look the same; no code keeps that pointer. The report did not recur in two runs, so its second stack is still unseen |
| Own sessions | Nothing. A stopped child in an orphaned process group died, and one in its own session did not | Unchanged |

The 30-minute run was judged by the wider rules. Its record does not say which coordinator a fault killed.

Writers now warm the caches of a new file's owners, which could hide a file that is collected early. So I deleted files
from the store a fixed time after they left `sys.files`, in one short harmless run each. After 2 s, inside retention, that
gave 15 breaches; after 4 s, where only pins protect a file, 6. All were `58P01`.

## Compaction

Background compaction makes versions that no client sent, which the checker reported as breaches.

| Option | Verdict |
|---|---|
| Set `auto_compact = false` on the workload's tables | Done at first, in `c2614c5`. It left the default untested under faults |
| Excuse any unclaimed version that changed no read | Hides a doubled commit whose rows were truncated unread |
| **Excuse a version only if `sys.history` shows a compaction in every column, and let no write claim it** | Chosen |

The price is some trust in the server: a commit that no read saw, and that is listed with a false operation, user,
`request_id` and row counts, would pass.

Two more rules had assumed that only clients commit. I changed both from reading the code, before any run.

- A compaction replaces its table's version, so retention starts there. It is dated by the record alone: after every
  earlier acknowledged write was sent, and before any client saw its version or a later one. Expiry is demanded from it too.
- The closing audit listed the live files once, and a compaction can change them afterwards. It now lists them before and
  after each listing of the store, and ends at once if a file in both is missing.

| One run each, with no breach | Versions | Compactions | Reads of compacted rows |
|---|--:|--:|--:|
| Harmless, seed 1 | 671 | 7 | 91 |
| Disruptive, seed 2 | 518 | 2 | 20 |
| Both kinds, `--seed 7 --seconds 170` | 1,742 | 12 | 209 |

Compactions are rare here: the compactor looks every 5 s, and the small tables are truncated more often than that. A run
goes on until it has two, but few faults will have met one in progress.

## Changes, repairs and schema changes

Three sums for each batch cannot follow an `UPDATE`, whose effect depends on every write before it. So these writes go to
two tables of their own, and are replayed on a model. The hard part is again a write with an unknown outcome.

| Option | Verdict |
|---|---|
| Give each a `request_id`, as the random writes do | A plain `UPDATE` that commits twice, or after failing, stays untested |
| Have each add a marker row in the same transaction | No single statement is left, and those have their own retry code |
| Try every unknown write at every unclaimed version | Writes that never committed stay candidates for ever, so the guesses multiply |
| **Let `sys.history` propose the versions, and keep the 32 guesses that the reads bear out and that were least late** | Chosen. A wrong hint or a dropped guess can only raise a false alarm |

Only the last was built. I removed one rule at a time from Varve, and made one short harmless run on each binary.

| Removed | Breaches |
|---|---|
| Counting the tables that share a file | 628 `available`, 9 `retention`, and the audit never ended |
| A removed file must be live | 7 `exact`, 2 `history`, 10 `available` |
| The writer saw the current columns | 45 `exact`, 2 `serial writes` |
| A write's reads are checked at its commit | 387 `exact`, 243 `serial writes`, 48 `history`, in the record of a run that I cut off at 200 s |

The short runs are no longer for it. Side by side, once each, the harmless one took 57 s before and 59 s after, and the
disruptive one 162 s and 76 s: its length is decided by when two background compactions happen and are read. Other
runs of it took 110 to 181 s.

**A full worker disk failed writes.** The first long run got `53100` for ten changes while one host's disk was full and
two had room. A scan took every error but `57P03` to be the same on all workers. It now avoids a full worker, and fails only
when no other is left. The first short run had passed, because no rewrite met that host in the second or so of the fault.

That run also showed a fault of my workload. It repeated a transaction with a `request_id` until it succeeded, but one that
reads the newest batches conflicts with the appends every time. All three clients of row changes were soon stuck, and
eleven minutes had only 54 updates. They now give up on `40001`, and a repeat of a committed request may not get that.
With both fixed, the same seed at `33c695b` had 245 faults, 153,939 operations and no breach.
That run gave up single statements too, which hid one case: a statement that first conflicts under a fault, and then for
ever. Only transactions are given up now.

## The long runs

Seed 31, before any query was shuffled:

| At commit `33c695b`, with 50 clients | |
|---|--:|
| Faults, of 26 kinds | 245 |
| Operations; those that no fault excused | 153,939; 80,075 |
| Versions; those whose writer never learned of them | 33,766; 477 |
| Writes with an unknown outcome; repeats of a committed request | 2,364; 2,800 |
| Successful `UPDATE`; `DELETE`; `MERGE`; transactions of two | 485; 819; 413; 255 |
| Successful `RESTORE`; `CLONE`; `UNDROP`; changes of columns | 503; 341; 287; 574 |
| Compactions in the background; by `OPTIMIZE` | 146; 601 |
| Queries with stolen files; with reissued files; with reused files | 16,632; 1,809; 25,575 |
| Past reads that had to succeed; that had to be refused | 9,161; 6,540 |
| Cursors and transactions that outlived their version's retention | 461 |
| Breaches | 0 |

The counts of successful statements include repeats. No query of that run was shuffled: only the short runs cover that.
Its harness read the logs as commit `be25cf9` does, and did not repeat a single statement after an excused `40001`.

Seed 47 at `41595eb` added shuffles, runs of `INSERT ... VALUES` and savepoints; [the record of 0.1.0](figures-of-0.1.0.md#a-30-minute-run)
has its figures. Its six breaches came within 0.25 s. A running worker is never moved, so workers 0 to 2 had gathered on one
host, whose disk then filled just as the warehouse shrank from six to three. A shrink that keeps the spread over hosts would
have avoided it, and so would small rewrites that need no disk. Neither is built, and the rule stays as it is.

Only 30 of its 11,802 shuffled queries made rows again, since they are short. Two separate runs of two minutes aimed at that:
1,896 statements, most with `random()` before a shuffle, through 77 kills, 24 pauses and 31 resizes. None was wrong. Eight
got `40000`, three of them writes that had sent nothing to their client.

## Two loose ends

**A query that hung when objects were deleted from the stand-in's disk.** The store still had the key in its index, and
answered 500. Workers retried that for 30 s each, and handed the file on: the query failed with `57P03` after 203 s. A 404
would be quick, but for a log slot it means the end of the log. The answer is now 410, which no client retries, and the
same test takes under a second.

**ThreadSanitizer's report on an error's message** came four times in one run once writes conflicted often. The metadata
client's thread freed the `Error` of a failed commit, and the session's thread had read the message of its own copy to send
it to the client. That is safe, since libstdc++ counts the references, but ThreadSanitizer cannot see the count. An `Error` now
owns its message, and the filter is gone. In a small program, an error passed through `std::promise` gave a like report, and a
second one for `free`. `net::Caller` does that, but no run has shown it.

## Separate hosts

The long run was meant for separate machines, but none could be had in five tries. What stood in for them: namespaces,
an ext4 image that is shut down without a flush (a file written without fsync is gone afterwards), and libfaketime. That
leaves out real networks, separate kernels, and power loss on any disk but the store's.

## The run on nine machines, in figures

Machines could be had later. The run took 30 minutes, on nine virtual machines, with the clients on a tenth: the store, three replicas, two coordinators and three hosts of workers.
A power loss dropped whatever a node had not synced. The workload ran with `--seed 48 --clock-error 0.1`, at the commit
*Send a cut-off coordinator's clients elsewhere after 1.5 s*.

| | |
|---|--:|
| Power losses: of one node; of all replicas; of every node | 38; 3; 10 |
| Partitions, one-way and full; pauses | 37; 15 |
| Operations; those that no fault excused | 155,029; 68,913 |
| Versions; those whose writer never learned of them | 39,868; 547 |
| Writes with an unknown outcome; repeats of a committed request | 2,359; 3,184 |
| Queries with stolen files; with reissued files; with a shuffle | 7,312; 290; 9,983 |
| Past reads that had to succeed; that had to be refused | 11,062; 5,007 |
| Cursors and transactions that outlived their version's retention | 410 |
| **Breaches** | **0** |

Five of the replicas that lost power came back with an empty disk. Full disks, damaged caches and clock jumps were not among
these faults; `tests.faults.run` has them.

## ThreadSanitizer with DuckDB linked in

Once DuckDB was linked statically, its uninstrumented code called Varve's instrumented copies of the standard library's inline
functions, and 20 reports appeared in which DuckDB raced with itself through atomics that the sanitizer cannot see. The filter
had gone by the module's name. It now goes by the first caller outside the standard library, which has no line numbers only if
it is DuckDB's. Five more reports were libstdc++ freeing an exception after its catcher had read it, under a count of owners that
is as invisible. A read after such a free is still reported. An instrumented DuckDB would need no filter, at 40 CPU-minutes more.

The 204 scans with a lost worker in [the figures of 0.1.0](figures-of-0.1.0.md#single-faults) are `bench.faults --runs lost --faults 34`
with the seeds 201 to 206.

## What the checker requires

*Harmless* faults strike workers, one replica, disks, caches or clocks. *Disruptive* ones strike a coordinator, the
store, a majority or a whole role, partition at random, or stall all clients for over 3 s.

The checker requires that:

- One order of whole commits explains every read, every refusal and `sys.history`.
- A version is readable inside its window, and refused two collection intervals and 1 s after it.
- A `request_id` commits once. Only `40003` or a broken connection leaves an outcome open.
- Nothing fails outside a disruptive fault and the 15 s after it, nor with an unstated code, nor takes over 150 s.
  A lost worker excuses no `40000`, and only a write that read rows of its table may conflict.
- Every operation ran often enough, nothing crashed, and within 120 s of the end the store holds exactly the live files.
