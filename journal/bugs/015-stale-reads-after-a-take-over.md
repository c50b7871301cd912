# 15. After `--take-over`, old replicas that still ran served stale reads

- **Found by** the lister of promises, a model, in the manual's "Nothing can check this".
- **Shown:** an old cluster counted one row after the new one had acknowledged a second.
- **Cause:** reads ask only the replicas, and those learned of their successors only when they next wrote.
- **Fix:** the new replicas leave a notice in `meta/take-overs/` and wait for 5 s. A replica lists that folder each
  second, and answers reads only for 3.5 s from the start of a listing that found nothing new; so one that was paused
  looks before it answers. One whose store has been silent for 2 s is *blind*: it goes on answering, as the manual
  promises for outages. The new replicas ask at the old addresses, and wait for as long as one says that it is blind.
- **Considered:** looking for the next slot in place of a notice would never find the end of a busy log. Telling the old
  replicas to stop would also stop a healthy cluster when somebody takes over a copy of its store.
- **What failed:** at first a starting replica spoke to others before its first listing, which delayed a waiting read
  (`AWaitingReadEndsAsSoonAsAMajorityIsBack`). It now looks first.
- **Second fix:** a coordinator that hears from a blind replica lists the notices itself, twice a second, and ignores
  replicas that are behind one. At first that listing kept a coordinator from stopping for 26 s in an outage; now its end
  cancels it.
- **What remains:** an old majority that reaches neither the store nor the new replicas, with a coordinator that has had
  no answer from the store since the take-over either: it is cut off too, or has just woken from a pause.
- **Why no rule can close that for hosts that stay cut off.** The argument covers neither the pause nor bug 446.
  Three things are promised: (A) warm reads go on while the store is away, with no bound;
  (B) a take-over recovers a database whose old hosts are all gone; (C) a read sees every write that was acknowledged
  before it. Take any protocol, and a time *t* at which the old cluster is healthy.
  1. In history 1, the store is away from *t* on. By A, the old cluster answers a warm read at any later time.
  2. In history 2, all old hosts die at *t*, and the store is well. By B, new replicas acknowledge a write at some time *w*.
  3. In history 3, the old hosts are cut off from all else at *t*, and the same take-over runs. The new nodes and the store
     get the very same inputs as in history 2, so they acknowledge the write at *w*. The old nodes and their client get the
     very same inputs as in history 1, so they answer a read after *w*, without that write. That breaks C.

  The clocks are perfect in all three, so no lease helps. Another secret, or replicas of an earlier release, amount to
  history 3.
- **The trade that was left, and why it is not made:** ending a blind replica's reads after a time T, with a take-over that
  waits for T, gives C by giving up A in history 1 after T, and delays B by T. Going on reading while the replicas hear one
  another, or a coordinator, restores history 3 exactly. A record of a clean stop only spares the wait. So each form weakens
  a promise for ordinary outages, to mend a case in which the operator has left out the procedure's first step.
- **Also not done:** making a coordinator's reads wait for its own listing would close the case of the pause, but stall or
  end warm reads in history 1.
- **Cost:** one listing a second for each replica, and 5 s for a take-over. A replica that wakes from a pause of over
  3.5 s during an outage answers 2 s later. While a replica is blind, each coordinator makes two listings a second.
- **Closed** by making that trade after all: [the read lease](../read-lease.md) replaces both fixes above.
- **Test:** tests/integration/store/test_take_over.py, and the scenario `meta-cut-off`.
