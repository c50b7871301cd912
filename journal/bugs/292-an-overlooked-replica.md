# 292. One replica that outlived a store that was put back spoiled the new cluster

- **Found by** the tester of the operator's tools, a model. It is the rest of bugs 169, 172 and 253.
- **Shown:** a fresh coordinator gave discarded rows. An `INSERT` was acknowledged as slot 16 of a log that ended at 5,
  and no replica started again.
- **Cause:** the copy had the old replica's witness, and that found probes in it. So new nodes believed it, and took its
  slots before it had noticed.
- **Fix:** a replica answers a probe only if the store has its last slot.
- **Also:** bug 253's check took any seal of that number for proof. Once the new history had got that far, a replica that
  had been cut off repeated a deletion, and took a live file. A seal now holds its slot's hash.
- **Cost:** one more GET for each probe, and 16 bytes in each seal. No release has written seals.
- **Test:** tests/integration/failures/test_overlooked_replica.py. `ReadsGoOnThroughAStoreOutageAndAnUnknownCommitCanBeRepeated`
  counted the GETs of a proof that its outage had interrupted, so it now waits for all three proofs first.
