# Reads without the store have a lease

## The problem

Reads ask the replicas and not the store. Bug 15 proves that three promises cannot all hold: reads go on through any
outage, a take-over recovers from lost hosts, and reads are fresh. 0.2.0 kept the first two, and narrowed the hole in the
third by special cases: *blind* replicas, successors that polled the old addresses, and coordinators that listed the store
for them. Each left a rest (15, 446), and the tight timing gave two more bugs (360, 408).

## The rule

A replica answers for the logged lease after it sent a GET that found no notice against its term. A take-over writes the
notice, waits for the lease and a fifth, and then logs the next term. So the first promise gives way, after 10 minutes.

## Choices

- **Wait first, log afterwards.** 0.2.0 logged the new set and then waited, so every replica had to track unfinished
  predecessors through chains of take-overs. Now a term's slot means that the wait is over, and a sibling that starts late
  need not repeat it. The cost: a take-over that is given up leaves the notice, and the old set must take the store back.
- **What the GET asks for.** The next slot would do on an idle log, but a slow replica never finds the end of a busy one. One
  fixed key would be overwritten by a late PUT. So the key is the term's number, which checkpoints now carry.
- **The recorded stop is the deletion of the witness.** A stop in the log needs a majority, which the last replica to stop
  lacks. A separate object would have to be withdrawn at each start, which a store that takes no writes forbids. Witnesses
  already come and go with processes. A process without one gets 4 s, which every take-over waits out, so replicas that
  start on a read-only store still answer.
- **Changing the lease.** A replica applies the logged lease to its last renewal at once. A slot is proposed only when a
  majority has the one before it, so a take-over waits for the longer of the leases before and after the last slot. Keeping
  the longest ever logged would have made one mistaken `24h` permanent.
- **The clock.** Each tick adds the larger of the boot clock's and the wall clock's advance. My first design compared two
  readings, as 0.2.0 did; then a wall clock that shows a virtual machine's pause and is later set back revives the lease.
  A step ahead shortens the lease by its size, and no more.
- **The margin** is a fifth because chrony may slew a clock by a twelfth, on both sides.

## Earlier releases

Their blind replicas answer without end, so no wait is enough, and a longer one would only delay every upgrade. Their
manual says to stop them first, and the upgrade steps repeat it. They get the notice with the highest number, which their
listing finds, and 4.8 s for their 3.5. A start under the same addresses does that too, so a forgotten one that reaches the
store ends.

Without `--take-over`, a process under an existing replica's address is a restart, and waits for nothing unless that
address [was taken over](#one-holder-for-each-address). From the store it
cannot be told from one after a power loss. The manual says to do that only once the old one is surely gone. With the flag it
[waits](bugs/710-a-take-over-under-the-same-addresses.md).

## The format

It is 3, once for the release. Seals keep format 2: replicas compare their bytes, and a restore compares a marker's.

## Checks

The scenario `meta-cut-off` takes a store over from replicas that are cut off, stopped, paused or frozen. The simulator can
remove nine parts of the rule, and finds a stale read for each.

## A second reading

A model that wrote none of this read it, mended bugs 710 and 711, and found 712. It found no stale read through the count of witnesses, a
changed lease, a checkpoint or a renewal that is held up. It also checked each fault test that had been changed:

| Change | Verdict |
|---|---|
| test_take_over.py has a lease of 12 s, and one test gives the operator's word | As strict: the assertions are the same, and one more test must pass |
| `RunTakeover` gives the operator's word, and a unit test stops its replicas in good order | As strict. `RunCutOff` covers the wait |
| A simulated replica may end if any notice exists | Looser. Now only a notice against the current term excuses it |
| The 10 s for a request stretch on a slow store | Looser, since reads got the stretch too. Now only logged requests do |
| A time may be refused once any one clock has been set back | Looser, and it hid bug 712. Now a majority must be behind at once |
| `TimestampsRise...` expects refusals | Follows from the rule, but it lost the check just before a commit's time, which is back |
| Bug 9's expected failure became a test of later damage | Right: that of earlier damage could never pass |

The mechanism did not get smaller. The lease's own files have 150 lines against 156, but src/meta grew by 52 lines with the
lease and by about 40 more with bug 710.

## One holder for each address

Bugs [840](bugs/840-a-replaced-replica-starts-again.md) and [841](bugs/841-a-replica-without-a-witness-is-not-replaced.md) have one
cause. A take-over under the same addresses left nothing in the store for a predecessor without a witness to find, and a process
that starts again has no witness either.

**The rule:** a take-over marks each address that it takes. Under a marked address, a process gets no lease while the store has a
witness from another folder. It stops looking once it has left its own and found none, since any later process finds that one.

| Option | Why not |
|---|---|
| Wait at each start that finds a witness | A power loss would cost 12 minutes |
| Wait unless the folder names that witness, without marks | So would every lost or rolled-back disk, in clusters that never had a take-over |
| An empty folder adopts whatever witness it finds | A predecessor in a container comes back with an empty folder |
| Without a witness, renew only while the next slot is absent | It covers only 841, and a slow replica never finds the end of a busy log |
| Refuse to start beside a rival | A lost disk would then need an operator, and not only time |

- **The cost:** under a marked address, a replica that crashes and loses its disk waits for the lease. A sibling that starts
  late with `--take-over` marks its own address, since it cannot tell that the term is its own set's.
- **A take-over draws a new ID for its folder,** which may be a copy of the predecessor's disk.
- **A process takes nothing until some node has reached it.** Otherwise a forgotten pod that restarts would end its successor,
  again and again.
- **A replica without a lease takes no slots.** With one address doubled, the predecessor and one sibling could otherwise
  acknowledge a commit that the successor and the other sibling never see. This was found by reading.

What remains is the operator's word. Two sets that were both started without `--take-over`, of which one has lost the store, look
from the store like one set that has lost its disks.
