# 4443. Added room goes unnoticed while the first replica may not write

- **Found by** the tester of the operator's tools, a model, while trying the fix of bug 4002.
- **Shown:** the store was full, then refused only the first replica's writes, and then got room. Writes still got `53100` after 60 s.
  0.3.0 took 1.2 s.
- **Cause:** only the preferred replica looks for room, and it cannot tell its own refusal from a full store. It gives way once a slot
  stalls, but a full store may have no slot to write.
- **Still open.** No fix was built.
- **Not chosen:** giving way when the note of the idle time is refused. Where a full store refuses that from all, all would be preferred, and
  delete each other's trials. Looking for room in turns would need a rule against the same, and a slot from a replica that is not preferred.
- **Meanwhile** a read `AT (TIMESTAMP => now())` needs a slot, so another replica steps in and finds the room.
- **Test:** `AddedRoomIsNoticedThoughTheFirstReplicaMayNotWrite` in tests/sim/meta_cases_test.cpp expects the failure, and checks that remedy.
- **Fixed in 0.5.0,** by [the store's own word and expiry without the log](../the-stores-own-word.md). Its test passes.
