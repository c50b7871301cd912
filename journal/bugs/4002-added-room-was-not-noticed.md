# 4002. Added room went unnoticed while the first replica had lost the store

- **Found by** the tester of the record, a model.
- **Shown:** the store was full, the first replica was cut off from it, and room was added. Writes got `53100` for as long as the cut
  lasted. 0.3.0 does not have it.
- **Cause:** only the preferred replica looks for room, and it gave way only once a proposal stalled. Since the second fix of bug 3313,
  a full store may have no proposal.
- **Fix:** in a full store, a replica that has not renewed its read lease for 2 s tells the others that it cannot propose.
- **Left:** a first replica that can read the store but not write to it is bug 4443.
- **Test:** `AddedRoomIsNoticedThoughTheFirstReplicaHasLostTheStore` in tests/sim/meta_cases_test.cpp.
