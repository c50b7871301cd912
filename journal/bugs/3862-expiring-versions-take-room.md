# 3862. Expiring versions use a full store's room, and then stop expiring

- **Found by** the tester of the fixes to the store, a model, with a real MinIO.
- **Shown:** while a table's past appends kept expiring, an idle log used the large object's room in 30 s. Versions past their retention
  were then answered. In a repeat by the auditor of open bugs, a model, a retention of 8 s still gave rows after 26 s. With room
  left, the read got `72000` after 13 s.
- **Cause:** `SparingRounds` logs a round for each expiry until only the small objects are left, and then only those that free files, at
  doubling pauses. By reading, a catalog of over about 200 KB is in that state from the start.
- **Narrowed** by the shares of bug 3960. Such rounds go on until 2.75 MB are used, in place of 1, whatever the catalog's size. Neither
  grants nor reads by time can use the last 0.5 MB of that.
- **Still open** past that share. At first only the manual was changed. But 0.3.0 promises that a version is refused within two intervals of its
  retention's end, so this is open. That idle rounds take room breaks no promise, since `DROP` goes on.
- **Not chosen:** no round that frees nothing. Expired versions would then stay readable in every full store.
- **Test:** `test_a_version_that_frees_no_file_expires_in_the_last_room` in tests/integration/store/test_full_store.py. It passes
  within the share, and is expected to fail past it.
- **Fixed in 0.5.0,** by [the store's own word and expiry without the log](../the-stores-own-word.md). Its test passes.
