# 4590. Two tests of a full store began with part of the reserve spent

- **Found by** the fixer of the log, a model, with four test workers and compilers on one core.
- **Shown:** `test_an_idle_log_leaves_its_room_where_each_slot_takes_a_block` found 14 of the reserve's objects, and needs 15. The case
  `endless grants` of `test_a_drop_frees_a_store_whose_idle_log_has_used_its_room` got its first `53100` at statement 10, and needs 12.
  Both are in tests/integration/store/test_full_store.py.
- **Repeated:** the first failed in three of seven copies on one core. The second did not fail by crowding alone, in over 30 runs. With each trial
  of the reserve held up for 1, 1.4 and 2 s during the set-up, its first `53100` came at statements 6, 6 and 1.
- **Cause,** by the store's requests: `fill` writes until it is refused. That takes eight refused trials of 1.3 MB, through a proxy that gets little
  of a busy core ([4591](4591-a-tests-tls-proxy-was-starved.md)). Meanwhile those writes and the rounds take blocks of 32 KB, and use small
  objects up. Both tests then counted on all 16, and on a log at rest, though up to four slots follow the refusal.
- **Fix,** in the set-up: `come_to_rest` gives the store room for the missing small objects, and waits until they are back and no object is added.
  A log that never rests fails that wait. Every assertion and limit is as before. The idle log now starts with 4 free blocks, where it had 11 or so,
  and at most eight slots may follow the refusal. Seven of seven copies then passed, and so did `endless grants` with slow trials.
- **No longer checked:** that finding a store full takes at most one small object. That depends on the store's speed, and no promise gives a number.
  A tester, a model, found the idle test about as strict, and the start of the other easier. What the set-up now gives back is the product's bug 4620.
- **The product's part:** in one of the three failures no room was lost. Slots took over half a second, so replicas released three objects for
  nothing, and put them back within seconds. That is the cause of [4004](4004-slow-writes-are-taken-for-a-full-store.md), which stays open.
