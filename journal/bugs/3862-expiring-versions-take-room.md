# 3862. An idle, full store took room where the manual said that it takes none

- **Found by** the tester of the fixes to the store, a model, with a real MinIO.
- **Shown:** while a table's past appends kept expiring, the log used the large object's room in 30 s.
- **Cause:** a sentence that came with the second fix of 3313 claimed too much. Those rounds keep the older promise that a version is
  refused within two intervals of its retention's end. They stop once only the small objects are left, so `DROP` goes on.
- **Fix:** the sentence is corrected, and the program is unchanged. Since 3860, that state still allows undoing and ending access.
- **Not chosen:** no round that frees nothing. Expired versions would then stay readable in every full store.
- **Test:** none.
