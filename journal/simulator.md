# The simulator

## The problem

The Spin models of the feasibility trial check a protocol, not the code, and leave out de-duplication, unknown outcomes,
the replica set and sweeping. Tests on real processes check the code, but see a few interleavings a second and cannot
replay one. So the replica, the follower and the catalog take messages, ticks and store completions as inputs, and the
simulator supplies those from a seed.

## Choices

These were reasoned; the alternatives were not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Sequences of store calls | Coroutines that the state machine owns | An enum of states for each | Truncation is a chain of PUTs, lists and deletes whose order is the safety rule. Written in a line, it can be read against the rule |
| A store request | A closure over `ObjectStore` | A variant of request types | The driver runs it on a thread, so a large checkpoint is encoded off the loop. The simulator runs it at an instant of its choice |
| Removing a rule | `Sabotaged("name")`, a constant in the product | Patches to the source | Patches rot, and need one build each |
| Timeouts | The product's | Shrunken ones | Simulated time is nearly free, and the real values get tested. Only segment, tail and page sizes shrink |
| The truth | The first creation of each slot key, seen inside the store | Checking client histories for linearizability | Every check is then exact and cheap, and a breach is reported where it happens |

The oracle runs a catalog to learn which commands succeeded, so it would share a wrong verdict on a conflict. Table
contents, true times and all judgements are its own. The catalog has a separate model test.

## What removing the rules showed

The first seed of `meta-chaos` that failed, in the first version of that scenario, with one rule removed:

| First failing seed | Rules |
|---|---|
| 1-9 | 14 rules, among them reading back an unsure PUT, holds, `request_id`, the median clock and a fresh read round |
| 10-99 | 10 rules, among them majority acknowledgement (34), majority reads (37), de-duplication (58), reading the log before serving (92) |
| 362 | Refusing a closed lease's commits |
| 384 | Reporting 40003 for a commit that a jump to a checkpoint skipped |
| 670 | Monotonic time for retention |
| None in 3,000 | A round names its predecessor; rounds lose no time |

So a few hundred seeds would have been too few for CI, which runs 4,000. The last row taught the most:

- *A round names its predecessor* cannot be caught, because it is redundant here. A round is made for one slot number, so
  the conditional PUT already makes it follow the round that it was measured from. The catalog keeps the check. The switch
  moved to the measuring (`since-last-round`), and is caught at once.
- *Rounds lose no time* makes versions expire late, and under faults they may. It needed a scenario without faults,
  `meta-expiry`. That scenario at first missed the removal of the horizon check in 20,000 seeds, since the version was
  collected and so refused anyway. It now has a second query that keeps the version's files.

A trace of that first version also showed runs that were mostly outage, with eight versions in ten seconds. Most runs now
begin with a calm spell, and some have fewer faults.

Each sabotage test asks for a particular breach, not for any failure, and checks that the same seed passes with the rule
in place.

## Runs

A seed of `meta-chaos` takes about 7 ms of one core. The first 2,000 seeds of each scenario passed. A run of 60,000
stopped at seed 14322, with the bug that [metadata-log.md](metadata-log.md) describes; 40,000 seeds of the other four
scenarios passed.

With that fixed, seeds 1 to 1,000,000 of `meta-chaos` passed at commit f6fca7c: 116 minutes of CPU, and 24 minutes on 10
threads of a shared host. The 40,000 seeds of the other scenarios passed again.

## Not covered

- The drivers, sockets and threads. `tests/unit/meta` runs those, and passed under ThreadSanitizer.
- Disks: a replica has none, so every simulated restart is one with an empty disk.
- A majority of clocks that run ahead, a monotonic clock that runs fast, two processes under one address, or a takeover
  while the old set still runs. The protocol assumes that these do not happen.
- A listing that is not atomic, and a batch delete that fails for only some keys.

## 290,000 further seeds

A million seeds of `meta-chaos` now cost three CPU-hours, so all 13 scenarios shared 18 CPU-minutes, from seed 1,000,001:
100,000 of `scan`, 25,000 of `meta-chaos` and 3,000 to 30,000 of each other one. Two failed, `scan` 1072550 and
`shuffle-wide` 1003370, with "a warming worker got work". The check was older than the copies of hot files, which a
warming worker may scan: a coordinator woke from a pause with an old roster, and the worker had a copy by then. The check
now allows exactly the files that the worker has reported copies of.
