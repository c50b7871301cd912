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
- **What remains, and why:** an old majority that is cut off from both the store and the new replicas. It sees exactly
  what it sees in an outage of the store, in which it must answer. The new replicas see exactly what they see when the
  old hosts are dead, which is what a take-over is for. So no rule can act differently without giving up one of those.
  Another secret, or replicas of an earlier release, amount to the same.
- **Read again** by another developer, a model: that holds while both promises are unbounded. A trade is left, and was not
  tried: end a blind replica's reads after some minutes, and have every take-over wait that long unless the old majority
  has recorded its stop in the store. Warm reads would then fail in a longer outage, and recovery from lost hosts would
  take those minutes.
- **Cost:** one listing a second for each replica, and 5 s for a take-over. A replica that wakes from a pause of over
  3.5 s during an outage answers 2 s later.
- **Test:** tests/integration/test_take_over.py, whose last test shows the remaining case.
