# 1621. Writes shut queries out

- **Shown** on the admission queue alone. With over four long writes at hand, each freed place went to the next write, and a long query
  started only every 5 s. And as writes were never shed, one user's 576 had every other user refused.
- **Fix:** the writes' own places do not count against long queries. Waiting writes may fill three quarters of a queue, and past that the
  user with the most is refused.
- **Tests:** `AStreamOfLongWritesLeavesLongQueriesTheirPlaces` and `AFloodOfWritesShutsNoOtherUserOut`.
